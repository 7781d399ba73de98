# 419: a tenant could fill the object server's memory

**How it showed.** Real hostile requests were sent to an object server. Forty downloads of 50 MiB that were never read made it hold 2 GB, and thirty deletions that were never finished 500 MB. Any member could so end the
server, and with it the archive. A tenant could also take all the places of connections that have shown credentials.

**What caused it.** Only uploads had a budget. A download is read whole in order to prove it, the S3 library takes 20 MB for a deletion, and nothing counted a tenant's connections.

**How it was fixed.** A folder's answers share 512 MiB until they are written, and a further one waits. A folder has 512 connections, and one more closes its idlest. The server speaks only HTTP/1, so each has one call
at a time. A deletion has at most 256 KiB. The archive, which only the sequencers use, has neither of the first two bounds.

**Which tests show it.** `a_download_waits_while_its_tenants_unread_ones_fill_their_memory` and `a_tenant_has_only_so_many_connections_and_no_huge_deletion_on_any` in `objects/tests/tenants/requests.rs` failed without the fix.

**What it cost.** A tenant that does not read its downloads holds up its own, and its twin's. One listing still takes memory in proportion to the files that its tenant's quota allows.

**What held.** A put whose body was emptied, cut, lengthened, altered or sent in chunks under a good signature stored nothing, and an altered deletion deleted nothing. No altered method or path got a proved success
or a proved "no such object" for another object. Odd ranges, names, dates and XML were all answered, and none left the tenant's folder.

**A second reader** got round these bounds by [hanging up](421-a-tenant-hangs-up.md), and gave [listings](422-a-listing-had-no-bound.md) a bound too.
