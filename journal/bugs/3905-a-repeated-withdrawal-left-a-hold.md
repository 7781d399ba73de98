# 3905: a withdrawal that was given again left the offer on hold

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** A request to cancel was kept, and its withdrawal was lost. Withdrawing again left a hold that nobody had asked for.

**The cause.** The change that took the lost revision again (3602) counted as one that may be a hold (3601).

**The fix.** A kept change says whether it left the offer free. Its repetition, like that of the request, is marked as no hold of the party's own. So is a client's repeat under a lost id.

**Which test shows it.** `a_lost_withdrawal_of_a_request_to_cancel_leaves_no_hold_if_it_is_given_again` failed without the fix.

**What it cost.** Nothing.
