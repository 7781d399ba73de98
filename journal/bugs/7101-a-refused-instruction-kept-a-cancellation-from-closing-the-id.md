# 7101: a refused instruction kept a cancellation from closing the id

**Who found it.** [An independent, model-run test](../reviews/review-the-fixes-by-cause.md), by reading around [7100](7100-a-cancellation-was-unknown-behind-a-trade-that-settled.md) and then on real processes.

**How it showed.** A coordinator's own `Instruct` came too late, and was `REFUSED`. It cancelled the id, and was told that nothing could be given under it any more. A later `Coordinate` of two other sides then settled their trade.

**The cause.** The cancellation took the logged refusal for a closure, and sent none. But a refusal rules out one role, and a coordinator has two.

**The fix.** A coordinator's cancellation logs its closure all the same. That has a tag of its own, since the refusal has had the instruction's.

**Which test shows it.** `a_coordinator_whose_own_instruction_was_refused_still_closes_the_id`.
