# 2101: slow name look-ups halted the ledger

**Who found it.** An independent, model-run test of `85bf3a9d` on real processes.

**How it showed.** The leader's site was lost, and with it the first name server. Each look-up took 5 s, and no member ever reached the new leader.

**The cause.** Every dial looked the name up afresh, and was given up after 3.2 s at most, together with its look-up.

**The fix.** A look-up outlives its dial, only one runs for each name, and its answer is kept (`shell/src/names.rs`). A dial waits 50 ms for a fresh answer, and then uses the last one. So it does if the look-up fails.
This covers every connection to a sequencer. Those to the object store and from clients look names up as before.

**Which test shows it.** `dials_get_through_although_each_ends_before_its_own_look_up`.

**What it cost.** With a slow name server, a dial may go to an address that the name has just left.
