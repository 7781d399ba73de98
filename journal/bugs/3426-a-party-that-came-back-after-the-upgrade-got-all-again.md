# 3426: a party that came back after the upgrade got all again

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** Its old camt.054 came again without `PssblDplct`, and it got no statement of the day that it had missed.

**The cause.** A state of format 5 does not list its parties, so it passed for one that had never been served.

**The fix.** Whatever is told of the time before the list began is marked as a possible duplicate. The statements come by the fix of 3435.

**Which test shows it.** Only the bug's script, which needs a build of format 5.

**What it cost.** Nothing.

**What is left.** Statements from before the upgrade come again under other ids, which is 3427.
