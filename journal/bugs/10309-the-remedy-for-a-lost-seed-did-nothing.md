# 10309: the manual's remedy for a lost seed did nothing

**Who found it.** The same tests as [10300](10300-a-lost-seed-stranded-a-coupon.md).

**How it showed.** A counterparty repeated its offer and its instruction, as the manual said. Both calls succeeded, and both funded trades stayed unmatched.

**The cause.** A repeat sends nothing. The first advice, record and release counted as sent.

**The fix.** From format 8 nobody has to repeat them. See [telling a member again](../telling-a-member-again.md). Reading the code showed four more cases, which the same walk mends:

| what the member missed | what followed | test |
| --- | --- | --- |
| An attempt, which used up its own release | A side that only receives never released again | `a_side_that_only_receives_releases_again_for_an_attempt_that_it_missed` |
| A hold, a cancellation or an earlier deadline | It showed the trade as pending, and kept funds for it | `the_member_learns_of_the_holds_and_endings_that_it_missed` |
| The end of an unmatched offer | It was shown as alleged until its first deadline | the same |
| A request to cancel an offer | It was never shown that request | `the_member_learns_of_a_request_to_cancel_that_it_missed` |

**What it cost.** The offers that are alleged to the member are withdrawn and alleged again, under new numbers.

**Which tests show it.** Those, the script 10309, and `what_was_offered_instructed_and_released_meanwhile_settles`.
