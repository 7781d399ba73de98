# 4205: low payments win when hundreds fall due at once

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** 500 normal payments had their payees' date, 500 low ones had the payer's, and there was cash for 500. On a busy machine 218 to 261 low ones settled. With 100 of each, none did.

**The cause.** Since bug 3960 each contender has a quarter of a second. All of those run from the same date, while the nodes need 1 to 3 s to attempt so many.

**The fix.** [Priorities go by sums](../priorities-by-sums.md), so a low payment waits however late the normal ones' attempts come.

**Which tests show it.** `low_payments_take_nothing_from_normal_ones_however_late_their_attempts_come`, and its script.

**The cost.** A low payment waits behind a normal one that cannot settle.
