# 4201: a Java exchange sent a hold with a deadline last

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** The hold was first in the list, waited behind 40,000 calls, and got `TOO_LATE`.

**The cause.** That of bug 4200.

**The fix.** That of bug 4200.

**Which test shows it.** That of bug 4200, and its own script.

**The cost.** None.
