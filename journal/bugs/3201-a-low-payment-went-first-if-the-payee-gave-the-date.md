# 3201: a low payment went first if the payee gave the date

**Who found it.** An independent test of netting and business dates.

**How it showed.** A low and a normal payment both waited for the payee's date, or for a node's return, and the low one got the cash.

**The cause.** Each had been released at its filing. A release stands, and the vote protected only high priorities.

**The fix.** From format 6, a node indexes its matched instructions that have had to wait. It postpones an attempt that has had no turn within a second and would leave an earlier one short. That lasts for a quarter of a second, as the manual says of a side that is not ready, and happens at most every 3 s for one account. We rejected taking releases back, since a node that is down cannot, and the vote would have to enforce it anyway. Two instructions without a priority are not put in order like this, since that would add aborts to plain trading under load.

**Which test shows it.** `releases_that_wait_for_the_payees_date_or_a_nodes_return_settle_in_the_payers_order`, and `a_normal_priority_whose_counterparty_is_short_holds_up_a_released_low_one_only_briefly`. We have not seen this fail without the fix.

**What it cost.** Three more rows are written for an instruction that waits, and again at its attempt. One that gives way in vain loses up to two attempts and 0.3 s. We have not timed it.

**Later.** Two released instructions without a priority are put in order too, if they are dated or have waited for a second. `of_two_released_payments_without_a_priority_the_smaller_goes_first` failed before that. The entries for 3960 and 3961 have today's rule.
