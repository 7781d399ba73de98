# 3700: a late hold that also extended undid an earlier deadline

**Who found it.** A model that read the fixes of changes.

**How it showed.** In the simulator, a hold with a later `settle_by` was overtaken by an earlier deadline, and then replaced that.

**The cause.** Any change with a hold was made over whatever had come since its call.

**The fix.** Only a hold without a deadline is. The three libraries tie the other kind to a revision.

**Which test shows it.** `a_late_hold_that_also_extends_does_not_undo_an_earlier_deadline`. It failed without the fix. The libraries' part has no test.

**What it cost.** A hold with `settle_by` can get `ID_CONFLICT`. A hold with a priority still replaces a later priority, since the hold matters more.
