# 3500: a low payment overtook when its coordinator was back

**Who found it.** An independent, model-run test of the scheduler. It came with `6b19a693` and was in no release.

**How it showed.** Cash for one of two waiting payments arrived while their coordinator was paused. On its return the newer payment, with a low priority and the earlier deadline, took the cash.

**The cause.** Forgone turns emptied the waitlist into the queue for the member's return, which is ordered by deadline. Its cases rejoined one at a time, and each had its turn before the next was back.

**The fix.** On the return, all those cases take their places again before any turn is given or anything deferred is looked at.

**Which test shows it.** `payments_keep_their_order_when_their_coordinator_is_back`. Without the fix the low payment settles. The script was not run again with this change.

**What it cost.** One more read of each case. All turns at the node wait while the places are restored, 1,024 to a batch.
