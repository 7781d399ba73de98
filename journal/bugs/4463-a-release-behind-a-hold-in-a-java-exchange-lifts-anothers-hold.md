# 4463: a release behind a hold in a Java exchange lifts another's hold

**Who found it.** A model's reading of the fix of bug 4300, which leaves it.

**How it showed.** If one Java exchange holds an offer and then releases it, that also lifts a hold which somebody else gave after the exchange began.

**The cause.** The release read its revision only after the exchange's own hold.

**The fix.** An exchange reads one offset before it sends anything, and [the rule for changes](../judging-a-change.md) judges every amendment by that. The release now conflicts with the exchange's own hold too.

**Which tests show it.** `releaseBehindHoldOfTheSameExchangeLiftsNoHold`, and its script.
