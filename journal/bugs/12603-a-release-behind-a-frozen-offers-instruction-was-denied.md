# 12603: a release behind a frozen offer's instruction was denied

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** After a resumption a bank sent its sese.023 on hold and the release in one file. The release was denied.

**The cause.** Giving a frozen offer again takes a revision, which the guard of 12109 took for somebody else's.

**The fix.** The task keeps the frozen offer's revision from before its first send, and the next counts as the gateway's own. The answer's revision would not do, since after a restart it may be that of a desk's later hold.

**Which tests show it.** `a_release_behind_the_instruction_of_a_frozen_offer_takes_effect`, and the script.

**What it cost.** No further call or write.
