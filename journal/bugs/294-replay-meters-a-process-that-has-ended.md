# Bug 294: a replay metered a process that had ended

**How it showed.** A rehearsal of the outside check killed a participant and started it again. The replay's report charged that node 273 s of processor time in 80 s. The verdicts on the trades did not depend on it.

**What caused it.** On a local cluster that was running already, the driver noted each node's process id once, and went on reading that. The new process was never counted, and the id could by then be another program's.

**How it was fixed.** The driver takes the figures of every node that it did not start from that node's health port, as it did for nodes on other machines (`workload/src/driver/testbed.rs`).

**Which test shows it.** `checks/breaches/294-replay-meters-a-process-that-has-ended.py`. Without the fix, a node that spent 610 ms was charged 10.
`a_node_that_is_restarted_during_a_replay_is_metered_and_searched_as_it_is_now` shows it in the suite. Without the fix, a node that spent 200 ms was charged none.

**What it cost.** What such a node spends between its last answer and its end is not counted.

**A second reader** found that the search of memory and the signals still went by the old id. That is [bug 663](663-a-replay-used-an-old-process-id.md).
