# 421: a tenant that hung up got round the object server's bounds

**How it showed.** With a disk that was slow, one tenant asked for an object and hung up, again and again, until its calls had every thread on which the server reaches the disk. By the code,
it could have done the same with large downloads and uploads, whose memory [bug 419](419-a-tenant-fills-the-object-servers-memory.md) was to bound.

**What caused it.** A call's permits went with its connection, but the thread that it had begun went on.

**How it was fixed.** Work at the disk runs to its end in a task of its own, which keeps the permits. A member has 32 such calls at once, and others wait.

**Which test shows it.** `calls_that_a_tenant_hangs_up_on_count_against_it_until_the_disk_has_done_with_them` in `objects/tests/tenants/requests.rs` failed without the fix.

**What it cost.** One more task for each call, and two for a download. A member's twins share the 32.

**A second reader** checked by reading that each call takes its memory before its turn at the disk, and waits for none of it while it has a turn, so that the two bounds cannot deadlock.
