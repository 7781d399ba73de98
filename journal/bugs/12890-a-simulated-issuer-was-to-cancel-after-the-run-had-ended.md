# 12890: a simulated issuer was to cancel after the run had ended

**Who found it.** The full tests, in the seed 79000000188.

**How it showed.** "The run still waits for an answer to" a cancellation. The first guess was the new rule for cancelling after a rotation, since the seed has three.

**The cause.** It was the simulator's own: the call had never been made. A cancellation is planned for about `pay_from`, here 29.4 s after the planning. But that pause ran from the announcement's answer, which an outage put off until 33.8 s. So the call was due at 63 s, and the run ended at 61 s.

**The fix.** Such a pause ends 20 s after the last fault at the latest. The seed and the limits stand, and the call must be answered in the time that is left.

**The options not taken.** Passing over a call that has yet to be made would check less. Timing every cancellation from its planning would change most runs with events, and the seeds that once failed would no longer be those runs.

**Which tests show it.** `every_seed_that_ever_failed_passes`.
