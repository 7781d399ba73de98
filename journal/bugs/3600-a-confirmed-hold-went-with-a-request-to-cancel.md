# 3600: a confirmed hold went with a request to cancel

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A hold that named the revision before a request to cancel succeeded. Withdrawing the request lifted it.

**The cause.** A hold without an id that named the revision before was taken for a retry, and not logged. This was left of 3463.

**The fix.** Half of such a hold's nonce is a hash of the request. It is a retry only if the last change was that very request, and otherwise takes a revision.

**A failed attempt.** Giving every such hold a revision failed the simulator's clients, which count revisions and retry without an id.

**Which test shows it.** `a_hold_without_an_id_ends_a_release_that_was_given_up_however_often_it_is_repeated`. Its first form, for that attempt, failed without a fix. The script holds.

**What it cost.** It needs the record of the last change, and so format 6.
