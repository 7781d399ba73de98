# 8602: a test believed a leader that had been deposed

**How it showed.** `a_leader_with_an_old_disk_loses_nothing_that_a_cut_off_follower_missed` failed once with "it struck another node", on a machine that lost half of its time to its host.

**The cause.** The leader fell silent, and another led from 13 ms before the fault. The driver rightly cut the old one off as a follower. That one wrote that it no longer led only 103 ms after the fault,
and the test went by each node's own last word.

**The fix** is to the test. Of two nodes that say that they lead, the one that said so first counts as a follower. The race was read from the logs, and not forced.
