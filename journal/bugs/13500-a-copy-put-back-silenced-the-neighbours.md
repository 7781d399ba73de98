# 13500: a copy that was put back silenced the neighbours

**Who found it.** An independent test of [the board](../one-sync-for-a-machine.md), which had caused it. No release has it.

**How it showed.** With the object store away, all nodes were killed. The sequencers got old disks, and one member's old folder was put back with `cp -r`. Its untouched neighbours vouched for the old log, and the same cash was paid twice.

**The cause.** Each member's data folder had a hard link to the machine's one board, and `cp` wrote through it. The design had seen that, and answered it with a warning in the manual.

**The fix** (`9285c8bc`). The links are in `told-boards`, beside `nodes`. A data folder has only the path of its own, so a node finds it however it is started. A node whose data is on another disk syncs alone, as before.

**What it cost.** A few more syncs at each election, which were not timed. A node that is killed, and whose folder is then moved without `told-boards`, knows only what its store had synced, like one whose disk is some seconds old.

**Which tests show it.** Its script, which broke three times of three and now holds as often, and `a_node_writes_nothing_that_a_neighbour_has_written_and_shows_that_without_it`. The script of 5100 now cuts the power under the shared disk too.
No independent test has tried the fix.
