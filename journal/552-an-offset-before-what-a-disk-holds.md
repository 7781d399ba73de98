# Bug 552: `resume-log` names an offset before what a disk holds

**This bug is open.**

**How it shows.** In seed 58070000904 of the simulator, all three sequencers come back on copies from just before a change of leader, and hold an election. The real disk of that leader's successor is put back. `resume-log` then proposes to give up half a second of the log that this disk holds.

**What causes it.** That is not known, and nor is whether the order would give those commits up or only call them lost. It was found after the nodes' code had been frozen for its last check, and no fix was tried.

**Which test shows it.** `the_operator_is_not_asked_to_give_up_what_a_deposed_leaders_successor_has_on_its_disk`, in `simulator/tests/seeds.rs`, is expected to fail.
