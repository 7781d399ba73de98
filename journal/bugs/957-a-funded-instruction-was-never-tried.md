# Bug 957: a funded, matched instruction was never tried, and expired

**How it showed.** Cash came while the payer's quota was used up, so the release had to wait. The counterparty then instructed. The instruction expired without an attempt, although a later one settled.

**What caused it.** Its turn lapsed, and the empty waitlist was removed. The allegement made the core save the instruction, which struck the retry from the diary and joined a new list. Only a credit or a departure stirred a list, and none came.

**How it was fixed.** Joining a list stirs it (`diary/waitlists.rs`). Keeping the retry across a save was the other option. It would have left a second way to a turn, where one rule is enough. The stir costs one look at a holding for each instruction that is filed short.

**Two siblings** were found by reading, and then shown by tests.

- The pause after an abort grew to 30 s whatever time was left. It now takes at most half of what is left until the earliest time that the node has heard of, and at least 0.1 s. That adds up to nine attempts at the end.
- A message that the sequencer passed over was repeated only at its expiry, which is 10 s later or the settle-by time itself. It is now repeated after half of the time left, but not within 0.5 s. The time counts from the log's head as the link knows it, or a node that lags would repeat all that it sends.
  Giving the message a shorter expiry was rejected, since a slow message would then be lost too. Copies are harmless, because twins send them anyway.

**What is left.** A side does not know the time of a coordinator that is no side, nor that of a side with which it shares no leg. If one of those is the earliest, a pause can still outlast it. A client's own call is still sent again only after 10 s, and is told truthfully that it was refused.

**Which tests show it.** The first three in `simulator/tests/deadlines.rs` failed without the fixes. The seed 3007360026 no longer met the bug by then, as other changes had shifted it.
