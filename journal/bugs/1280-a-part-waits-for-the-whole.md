# Bug 1280: a part that was funded and due waited for the whole quantity

**How it showed.** A short deliverer got enough for a part while the trade was on hold. The hold was lifted, and the part was never delivered, if the offer had high priority or the calendar was closed at that moment.

**What caused it.** A side that is funded still queues for the opening, or behind its party's other high priorities. It took that place in the waitlist with the need of the whole trade, so no turn came. Only a later assessment lowered the need, and nothing had to cause one.

**How it was fixed.** Every place in a waitlist gets the need of the least part, by one function (`matching/offers.rs`). That covers a receiver's cash too.

**Which test shows it.** Both cases of `a_part_that_had_to_queue_for_its_priority_or_the_opening_is_still_delivered` failed without the fix.
