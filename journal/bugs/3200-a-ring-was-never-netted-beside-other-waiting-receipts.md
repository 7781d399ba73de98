# 3200: a ring was never netted beside other waiting receipts

**Who found it.** An independent test of netting and business dates.

**How it showed.** A ring of two never settled if each bank also awaited 64 payments for tomorrow, or 8 from a bank without cash.

**The cause.** The choice of a link always began at the same place among an account's credits, and passed only so many.

**The fix.** A credit is indexed only once it is due. Each try that does not settle it makes it count as further from the shortfall, and so does standing in the way. Among equals the newest goes first. A candidate rests for only a second while its first choice is new. At first we shortened the rest only if the link that it took was new, and one random choice then cost many seconds.

**Which test shows it.** `a_ring_is_netted_beside_receipts_that_are_not_due_or_never_come`. Without the fix it fails at its first case.

**What it cost.** Each untried receipt that fits better than the ring's own delays it by about a second. We have not measured how much of a large gridlock the new order clears.
