# 4494: a cancelled trade is a fail at a replica without its record

**Who found it.** It was left by the fix of [3627](3627-a-cancelled-trade-was-a-fail-after-resume-log.md), and a model-run test of such remainders showed it.

**How it shows.** A trade was cancelled while one of the seller's replicas and the object store were away, and that history was lost. The other replica came back last. The first then listed the trade as `UNSETTLED`, in four runs of four under format 6. Under format 5, where the entry of 3627 expected this, three runs did not show it.

**The cause.** That replica has no record of the first cancellation. Why it does not learn the offset from the resumed log is not known.

**The fix.** With [freezing](../freezing-after-a-resumption.md), only the log decides. The cancellation is lost, so the trade is open and frozen, and every replica lists it as a fail.

**Which test shows it.** Its script, which now compares the two replicas with the resumed log.
