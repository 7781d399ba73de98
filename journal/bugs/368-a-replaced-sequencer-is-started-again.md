# Bug 368: `harbourline run` started a replaced sequencer again

**How it showed.** It was found by reading, and then shown in a test. A process that had ended with `SEQUENCER_REPLACED` was started again a tenth of a second later. A start claims the seat, so the old machine and the new could take it from each other
for as long as both services ran. The restart rule keeps that safe, but the replica would hardly ever count.

**What caused it.** The service started every node again, unless its PIN was wrong.

**How it was fixed.** It leaves that node down, and says so in its log. The machine's other nodes run on.

**Which test shows it.** `a_service_does_not_start_a_sequencer_again_whose_seat_another_process_has`, in `cluster/tests/init.rs`, which fails without the fix.

**What it cost.** A virtual machine that is put back to a snapshot of an earlier process also ends with that code. Its service must now be restarted by hand, and `NODE_DOWN` is raised meanwhile.

**When it was attacked.** A second reader looked for a sole process that ends with this code after an ordinary restart, and for a supervisor that reads the code from an earlier run's log. By reading, neither happens:
a run that has yet to join never ends, a late claim lacks the pass, and the log is read from where the run began.
