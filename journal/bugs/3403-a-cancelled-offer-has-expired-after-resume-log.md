# 3403: a cancelled offer has expired after `resume-log`

**Who found it.** An independent, model-run test of the fixes to recovery.

**How it showed.** A cancellation was lost with the log. While the offer's node was away, the counterparty matched it and ran out of time. It ended as `EXPIRED`. Nothing moved.

**The cause.** The resumed log has the expiry before the node can make the cancellation again, and an offer that has ended stays so.

**It is still open.** Two fixes were considered, and neither was built.

| fix | why not |
| --- | --- |
| The node reads the log as if the offer had been cancelled | What it stores would depend on its own copies of retractions, which its twin may lack. Twins would diverge |
| A notice turns `EXPIRED` into `CANCELLED` | The offer's stream would show two ends, and a reader may rely on the first |

Nobody else has checked this argument.
