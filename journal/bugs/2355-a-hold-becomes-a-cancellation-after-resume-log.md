# 2355: a hold became a cancellation after `resume-log`

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** An instruction from format 4 was put on hold after the upgrade. Both were lost with the log, and the instruction was then cancelled.

**The cause.** Format 4 has no holds, so the fix of [1320](1320-a-hold-was-lost-with-the-upgrade.md) cancelled instead.

**The fix.** The node logs the amendment all the same, and each replica keeps a row for it (`participant/src/core/recovery/deferrals.rs`). It shows the hold, releases nothing, and withholds its approval. Once the upgrade has been repeated, it makes the amendment for good. Waiting for that upgrade before serving at all was rejected, since one hold would stop the whole member.

**Which test shows it.** `a_hold_or_an_earlier_deadline_that_is_lost_with_the_upgrade_stops_the_trade_and_is_made_again`, in `simulator/tests/controls.rs`, failed without the fix. It replaces the test of 1320, which expected the cancellation.

**What it cost.** A release that is already out leads to one attempt that times out. An earlier deadline stops the trade, but shows only after the upgrade. Earlier builds know nothing of the row, so none may be put back in between. The ledger had been upgraded, so no node ran one.

**The alarm.** No new build can make an earlier one keep to the row, so `HOLDS_DEFERRED` stands until the upgrade is repeated, and the log names each instruction. The same test checks which those are.

A second, model-run reading found no other way. Format 5 stops a trade only for a row that it knows, and under format 4 that leaves the cancellation. A store that it refused to open would break the rule that builds of one format replace each other.

**Known issues that it leaves:** [4482](4482-a-build-that-is-put-back-ignores-a-deferred-hold.md).
