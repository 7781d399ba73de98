# 3400: the repair of twins undid a confirmed amendment

**Who found it.** An independent, model-run test of the fixes to offers and recovery.

**How it showed.** Offers that were released and extended just after `govern upgrade` were on hold again, with their old deadline.

**The cause.** Every restatement was merged towards the stricter, even one that an amendment had overtaken on its way to the log.

**The fix.** A restatement also says how the offer was amended at the offset at which the twins were found to differ. If the reader had the same there, it merges nothing.

**Which test shows it.** `a_restatement_that_an_amendment_overtakes_does_not_undo_it`, in `simulator/tests/twins.rs`. It was not run without the fix; the finder saw the script in `checks/breaches` fail.

**What it cost.** A row and a notice of format 6 are longer. An offer on which the twins did differ can still lose a release made during the repair, but `OFFERS_DIFFER` names it (3401).
