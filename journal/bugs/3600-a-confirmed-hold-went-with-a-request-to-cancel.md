# 3600: a confirmed hold went with a request to cancel

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A hold that named the revision before a request to cancel succeeded. Withdrawing the request lifted it.

**The cause.** A hold without an id that named the revision before was taken for a retry, and not logged. This was left of 3463.

**The fix.** Such a hold always takes a revision. Half of its nonce is a hash of the request, so a second retry is known by the first and gets no conflict.

**Which test shows it.** `a_hold_without_an_id_ends_a_release_that_was_given_up_however_often_it_is_repeated`. It failed without the fix.

**What it cost.** Each retry of a hold without an id takes a revision.
