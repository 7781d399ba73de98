# 2452. A retried request to cancel undid its withdrawal

**Found** by an independent, model-run test of the clients.

**How it showed.** A request to cancel a matched offer lost its answer, and was withdrawn. The retry filed it again, and the counterparty's request then cancelled the trade.

**The cause.** `CancelOffer` had no id, and its command made the change afresh at any revision, even within one call at a lagging twin.

**The fix.** It has a `change_id`, and goes by [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md).

**Which tests show it.** `a_late_copy_of_a_request_to_cancel_does_not_undo_its_withdrawal` in `simulator/tests/late_changes.rs`.

**What it cost.** One stored row for each request, from format 6.
