# 5100: crashed members vouched for old disks

**Who found it.** A model-run study of the known losses.

**How it showed.** The sequencers' disks were copied, a payment committed, and every process was killed within a second. The copies were put back. Every member returned on its own disk, and the same cash was paid twice.

**The cause.** A node answered before its store was synced, so it forgot what it had told.

**The fix.** It [syncs its position first](../syncing-before-telling.md). Under format 7 a busy node only wrote it first, and so forgot up to 0.1 s if it lost power. Closing that costs the main job about 20 ms of its 99th percentile on one shared disk.

**Which tests show it.** Its script, under a loss of power and under a kill, and `a_member_whose_store_lacks_what_it_has_told_a_client_halts_old_disks_all_the_same`. No script reaches the window of 0.1 s, which `a_node_that_has_just_synced_tells_nothing_newer_until_it_has_synced_again` covers.
