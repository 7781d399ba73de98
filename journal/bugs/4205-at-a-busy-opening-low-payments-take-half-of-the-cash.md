# 4205: low payments win when hundreds fall due at once

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** 500 normal payments had their payees' date, 500 low ones had the payer's, and there was cash for 500. On a busy machine 218 to 261 low ones settled. With 100 of each, none did.

**The cause.** Since bug 3960 each contender has a quarter of a second. All of those run from the same date, while the nodes need 1 to 3 s to attempt so many.

**The fix.** **This is open.** No fix has been tried.

**Which test shows it.** Its script, which is expected to fail. The volume that it needs depends on the machine.

**The cost.** None so far.
