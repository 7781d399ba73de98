# 2209: a low payment took the cash that a node was saving

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A node kept new cash from a normal payment to save it for a batch, and paid a low one with it.

**The cause.** Saving only hid the normal payment from the waitlist.

**The fix.** A node saves nothing from a payment if one of lower priority is ready to take the cash. While it saves, a new instruction of lower priority must take a turn.

**Which test shows it.** `cash_that_is_being_saved_from_a_payment_goes_to_none_of_lower_priority`. We have not seen this fail without the fix.

**What it cost.** A low payment ends a saving, so that less may be netted.
