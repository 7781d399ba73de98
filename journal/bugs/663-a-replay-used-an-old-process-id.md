# Bug 663: a replay searched and signalled a process that had ended

**How it showed.** It was found by attacking the fix of [bug 294](294-replay-meters-a-process-that-has-ended.md). A node of a running cluster was restarted during `replay --audit`, and the run failed although every guarantee had held.

**What caused it.** The search of a node's memory still went by the process id that was noted at first. So did the signals of a pause, which by reading could have stopped another program.

**How it was fixed.** The driver asks the node's pid file each time (`workload/src/driver/testbed.rs`).

**Which test shows it.** `a_node_that_is_restarted_during_a_replay_is_metered_and_searched_as_it_is_now`, in `harbourline/tests/replay.rs`.

**What it cost.** Nothing.

**A second reader** checked every use of a node's process id in the driver, by reading. Each asks for it afresh, except the count of a stutterer's freezes, which lasts one fault and sends no signal.
