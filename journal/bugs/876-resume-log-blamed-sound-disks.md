# 876: `resume-log` blamed the disks of a ledger that was running

**How it showed.** On real processes, with one sequencer of three down and the ledger running. After 30 s, `govern resume-log` said of each of the other two that it "is waiting for its own disk", and that every sequencer must run, "if only on an empty disk".
It did not say that the log was going on. An operator who had then replaced those two disks would have caused the loss that it feared.

**What caused it.** The command names what each replica last waited for. A sound replica gives that answer when it is asked in the middle of a turn, and its later answers, that it was not halted, did not replace it.

**How it was fixed.** Such an answer takes back what that replica had waited for, and the message begins with the replicas that have said that the log is not halted (`resume_log` in `cluster/src/governance/orders.rs`).

**Which test shows it.** `resume_log_says_that_the_log_goes_on_though_one_sequencer_is_down` in `harbourline/tests/governance/main.rs` failed without the fix.

**What it cost.** Nothing.
