# 331: sixteen seeds that were never announced pushed out the pass that counts

**How it showed.** It was found by reading. In the test, a member that had rotated once, and then ran `new-keys` twenty times without a rotation, was shut out as if its keys were retired.

**Cause.** A node cannot tell which of its seeds is announced before it has read the log, and showed the passes of only its sixteen newest.

**Fix.** It shows all, up to 4,096, and `new-keys` refuses to make a file longer than that. A replica hashes them once for each connection.

**Test.** `seeds_that_were_never_announced_do_not_push_out_the_pass_that_counts` in `harbourline/tests/governance/lost_keys.rs`.

**Cost.** A member can make a replica hold 128 KiB for each of its sixteen connections.
