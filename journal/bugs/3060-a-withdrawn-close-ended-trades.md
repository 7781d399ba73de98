# 3060: a withdrawn close ended trades

**Who found it.** An independent, model-run test of the change `182f0f99`.

**How it showed.** Governance brought a close forward and put it back. The trades expired at the withdrawn time.

**The cause.** The earlier close overwrote the deadline, so nothing knew how far it might go back.

**The fix.** The node keeps the deadline that the party gave while a close cuts it, and moves to the earlier of that and each new close. An amendment of the deadline drops the row, and a second role lowers it. An offer moves its instruction's deadline with its own. A deadline at a close that was extended now also follows a later cut, which it had missed.

**Which test shows it.** `a_deadline_comes_back_with_its_close_as_far_as_its_party_has_consented`, `trades_settle_after_a_close_that_was_withdrawn` and `a_deadline_follows_a_close_that_is_extended_and_then_brought_forward` failed without the fix.

**What it cost.** Two tables of format 6. A trade that ends under a cut keeps its small row, as it keeps its record.
