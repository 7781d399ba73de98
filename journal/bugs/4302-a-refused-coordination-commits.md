# 4302: a refused coordination commits

**Who found it.** An independent, model-run test of the core.

**How it shows.** With one replica paused, a retry of a coordination with a nearer expiry is `REFUSED` at the twin, and the trade commits.

**Cause.** A repeat that hangs up drops the expiry that the other replica had logged. The fixes of 3900 and 4203 brought this in.

**The fix.** [The coordination itself is logged](../pending-means-sequenced.md), and no call takes anything back.

**Which test shows it.** Its script, and `a_repeat_that_hangs_up_lets_in_no_other_time`.
