# 3603: a retried extension undid an earlier deadline after `resume-log`

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** An extension and its reversal were both lost. A retry of the extension took effect.

**The cause.** The resumed log had the earlier deadline already, and the revision that the extension named.

**The fix.** That of [3602](3602-a-hold-that-was-made-again-took-a-lost-revision.md).

**Which test shows it.** `a_late_extension_does_not_undo_an_earlier_deadline_that_was_lost_with_it`. It was written with the fix, and only the script was run without that.

**What it cost.** Nothing more.
