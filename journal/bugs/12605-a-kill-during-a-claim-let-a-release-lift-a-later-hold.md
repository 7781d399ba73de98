# 12605: a kill during a claim let a release lift a later hold

**Who found it.** An independent, model-run test of the gateway's fixes.

**How it showed.** A release lay in a stopped gateway's inbox, and the desk held 3 s later. The gateway was killed as it read its claim, and after the restart lifted the hold.

**The cause.** The files' times of arrival were only in memory, and moving a file into a claim overwrites its `ctime`.

**The fix.** They are written into the claim, and synced, before the first move. Every session reads them from there. Keeping only the earliest, in a name, would have saved the sync, and denied sound releases after a kill.

**Which tests show it.** `a_claim_that_a_kill_has_left_knows_when_its_files_came`, and the script.

**What it cost.** A fourth sync for each claim, unmeasured. A claim that format 7 has left has no such file, and counts from the claim.
