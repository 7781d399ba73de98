# 3609: a matched offer outlived the buyer's deadline

**Who found it.** An independent, model-run test of clients' records against the promises.

**How it showed.** The first attempt of two offers timed out after the buyer's deadline. The seller's offer was unmatched again, and free to match another.

**The cause.** Nothing is alleged while an attempt is in flight, so neither bond was confirmed. The buyer's node withdrew, as it does from a match that has come to nothing.

**The fix.** An offer whose instruction has had an attempt and runs out of time ends with it, and withdraws nothing. The other end then learns of the expiry as that of any instruction does. A receiver that is not matched yet is still freed if the deliverer had asked to cancel.

**Which test shows it.** `offers_whose_first_attempt_outlasts_the_earlier_deadline_expire_together` failed without the fix. It tries either side's deadline.

**What it cost.** It waits for `govern upgrade`.
