# 12650: a later payment took the cash when an account opened

**Who found it.** An independent test of the fixes to ranks and bars. It came from 1b25d008, and format 7 passes its script.

**How it showed.** A freeze had stopped two normal payments and 900 other instructions. At the opening the later payment settled, and the earlier was left waiting for funds.

**The cause.** [A list is woken](../a-lifted-bar-wakes-its-own-list.md) in the order of deadlines. One that had yet to be woken was no contender, and its needs were kept only from lower ranks.

**The fix.** They are kept from its own rank too, as they were among high ones, and low ones now have sums as well. If the account cannot cover all, those that are woken wait in the waitlist until it can or the list is done. The waitlist and the contenders then give the usual order.

**What failed first.** Rows that had yet to be woken then seemed short of funds to the scheduler, which sent a recount for each. The test of the pages saw 61 changes where it allows 20. A look now leaves those to their list.

**What it costs.** An account that cannot cover its own rows in a list pays nothing of that rank until they have been woken, which takes up to 1 s for each 6,400 rows of the list. It was not measured. Without the fix of [12651](12651-a-suspended-payment-kept-its-cash-while-another-account-opened.md), any list at the node would have done that.

**Which tests show it.** `a_lifted_bar_keeps_the_order_within_a_rank_although_the_later_one_is_woken_first`, and script 12650.
