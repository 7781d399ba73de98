# 4206: undated offers and offers for today paired crosswise

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** Two banks entered an undated trade and one for today in opposite orders, and all four funded offers expired.

**The cause.** The attempt to fix bug 3820.

**The fix.** That attempt was taken back.

**Which test shows it.** Its script.

**The cost.** Bug 3820 was open again, until offers without a date got a code.
