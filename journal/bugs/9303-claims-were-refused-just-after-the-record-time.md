# 9303: claims were refused just after the record time

**How it showed.** The test of the manual's commands failed once. A holder had been paid its coupon, and `events claims` at another member said that the record time had not come, and that a retry would not help.

**The cause.** The command compared the record time with its node's offset, which is a little behind at an idle node.

**The fix.** If the record time has passed, or is under a second away, the command waits until its node has read that far.

**Which test shows it.** `the_manuals_commands_pay_a_coupon_report_a_claim_and_redeem_the_bond`, but only by chance. It was not changed.
