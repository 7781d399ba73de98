# 3943: a hold with a deadline conflicted with its own Java exchange

**Who found it.** An independent, model-run test of the fixes to changes.

**How it showed.** One Java `exchange` had a priority for an offer, and then a hold with an earlier deadline. The hold got `ID_CONFLICT`.

**The cause.** The exchange read all revisions before it sent anything, so both calls named the same one. The fix of 3700 had given such a hold a revision.

**The fix.** Changes of one instruction or offer go in their order. Each reads its revision once the node has answered the one before, even with a
refusal that will be retried, so that no quota keeps back a hold. Other calls do not wait.

**The cost.** Such a change, a plain hold too, waits for that answer. A change that a quota has refused gets `ID_CONFLICT` if its successor overtakes it.
A hold with a deadline can still conflict with another caller's change, as the manual says.

**Which test shows it.** `amendmentsOfOneInstructionAllTakeEffectInTheirOrder`, which has been run only with the fix, and the script, which failed without it.
