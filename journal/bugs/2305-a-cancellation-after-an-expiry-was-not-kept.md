# Bug 2305: a cancellation that came after an expiry was not kept

**Who found it.** An independent, model-run test of clients' records against the promises.

**How it showed.** An instruction expired with its counterparty's. Its party cancelled it, and was told that this had succeeded. The log was resumed from before the expiry, and the payment was made.

**What caused it.** A node kept only the retractions that it read in the log, and it sends nothing for an instruction or an offer that has ended.

**How it was fixed.** The node that answers such a call journals and copies the retraction itself, under the offset of its answer (`participant/src/core/recovery/retractions/unlogged.rs`). That covers cancellations, holds and deadlines, of instructions and offers that have expired or failed. It also holds where the answer was `TOO_LATE`, since the party has asked for it and been told that nothing will settle.

Sending a notice instead was rejected: an older twin ignores a change to an offer that has ended, and the answer would need the sequencer. The fix needs no `govern upgrade`.

**What it cost.** Such a call waits for a sync of the journal and for a copy in the object store.

**Which test shows it.** `what_was_cancelled_or_held_after_it_had_expired_on_anothers_word_does_not_open_again` in `harbourline/tests/recovery/retractions.rs`.
