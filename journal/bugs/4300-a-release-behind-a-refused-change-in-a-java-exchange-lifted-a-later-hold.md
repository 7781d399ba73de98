# 4300: a release behind a refused change in a Java exchange lifted a later hold

**Who found it.** An independent, model-run test of trading.

**How it showed.** An exchange gave a sale a priority and released it. A desk held the sale meanwhile. The priority got `ID_CONFLICT`, and the release lifted the hold.

**The cause.** A second change of one offer read its revision only once the first had been answered.

**The fix.** After a change that named a revision has failed, the next one takes that revision, unless it is a hold.

**What is left.** Bug 4463.

**Which test shows it.** `releaseBehindRefusedChangeLiftsNoHold`.

**The cost.** If the first change took effect although it was answered with `UNAVAILABLE`, the second gets `ID_CONFLICT`.
