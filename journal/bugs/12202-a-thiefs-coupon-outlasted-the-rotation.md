# 12202: a thief's coupon outlasted the rotation

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** A thief announced an unfunded coupon for an accomplice. After the rotation and every step of the manual, no call could end it, and the issuer's next cash paid it. The steps did not name offers either.

**The cause.** No event could be cancelled from its `pay_from` on, and its payments have no deadline.

**The fix.** From format 8 an issuer can cancel an event that has something unpaid, if it was announced while keys counted that have since been replaced. Its node approves no payment from that offset, and [the review](10391-returning-one-unit-stranded-the-rest-of-a-holding.md) ends the open ones. The manual's step names offers and events.

**The options not taken.** Letting any issuer cancel at any time would let it erase a debt alone, where this needs the governors' rotation. Freezing every event at a rotation would stop honest coupons at each routine one.

**What it cost.** After a routine rotation an issuer can cancel what it has left unpaid, and its holders see a cancellation. A thief that had only a token is undone only by a rotation too.

**Which tests show it.** The script 12202, which now also ends the offer as the manual says, and `simulator/tests/events/thefts.rs`. The simulator's witness allows a cancellation after a payment only if the issuer has rotated, and no payment after it.

**A first attempt** let a void payment end by the general rule. In the seed 79000000026 a cancelled one then ended as `OVERLOADED_UNTIL_DEADLINE`, though it has no deadline. A payment now always ends as expired.
