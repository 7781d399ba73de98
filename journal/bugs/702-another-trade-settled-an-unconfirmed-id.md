# 702: the console took another trade under the same id for the answer to an unconfirmed send

**How it showed.** It was found by reading the fix of [283](283-the-console-forgot-an-unconfirmed-id.md), and then shown in a browser. The answer to a send was lost, and the trade committed. The user corrected the amount and sent it again.
The page said "Not accepted", and took the id off its list of unconfirmed sends. By reading, a send under the same id with another coordinator did that too, though it is another trade.

**What caused it.** `ID_CONFLICT` counted as an answer about every send of an id, though it says that the first may have settled. And the list went by the id alone.

**How it was fixed.** After `ID_CONFLICT` an unconfirmed send stays so, and the list goes by the coordinator and the id (`console/web/pages/instruct.js`).

**Which test shows it.** `another_trade_under_its_id_does_not_settle_a_send_that_was_not_confirmed` in `harbourline/tests/console/participant.rs` failed without the fix.

**What it cost.** Nothing.

**A second reader** read the change and found nothing. A send under mandates and an instruction under the same id are listed apart, so an answer to one leaves the other on the list, which errs on the safe side.
