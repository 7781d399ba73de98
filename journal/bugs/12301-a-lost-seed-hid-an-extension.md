# 12301: a lost seed hid an extension

**Who found it.** The model that fixed [10300](10300-a-lost-seed-stranded-a-coupon.md), by reading, and then on real processes.

**How it showed.** A counterparty extended its instruction while the member's announced seed was lost, and the first deadline passed before that was given up. The member's instruction expired at the first deadline, although both had a day left.

**The cause.** The member's node reads through the lost time with the copies that it had, and is told again only afterwards.

**The fix.** From format 8, a copy or a release that runs out in that time, or in the 10 s after it, is dropped and proves no expiry. The member's own record or recall then brings the side's answer.

**What it cost.** If the side had indeed expired, the member hears so only 10 s after the keys are given up. A first deadline that passes after those 10 s, but before the counterparty's walk has reached that row, still counts.

**Which tests show it.** The script 12301, which broke without the fix, and `a_deadline_that_passes_meanwhile_ends_the_trade_only_if_it_was_not_extended`.
