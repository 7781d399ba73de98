# Bug 324: a shorter history freed nothing on a full disk

**How it showed.** A participant's disk was full of history. Its operator lowered `history_seconds`, as the runbook says, and the node stayed down.

**What caused it.** A sweep began only some time after the store was opened, and a full disk closed the store every second. A sweep also has to write its horizon before it drops any file.

**How it was fixed.** A node keeps a file `data/reserve`. When its disk has failed it, it deletes that file and sweeps before the core starts. It syncs the horizon, drops whole tables, and only then rewrites any.
It takes the reserve back before the core can have the room. The store's position stopped when the disk filled, so this sweep asks a sequencer for the time, and goes by the earlier of that and its own clock.

**Which tests show it.** `a_node_that_cannot_write_what_it_reads_still_removes_its_old_history`. This was seen to fail without the fix.

**What it cost.** 1 MiB of each participant's disk, and a thousandth of the size that its store had when it was opened. As for any sweep, the node must have reached its object store since it started, to learn its twins' periods.
