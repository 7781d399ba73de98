# 282: after `resume-log`, a replica confirmed a grant that its twin then revoked

**How it showed.** It was found by reading the fix of [415](415-what-was-taken-back-counted-again.md), and then shown on real processes. One replica was paused while its twin revoked a mandate, in a history that was then given up. It woke up first, and
confirmed a new grant of that mandate. Its twin came back and repeated the revocation, so the next trade met `NO_MANDATE`. Nobody had been told.

**What caused it.** A node answers no client until its member has accounted for the lost history. That held only for a node that had opened its store since. One that had read nothing of that history stopped voting, but went on answering.

**How it was fixed.** A node that learns of an abandoned history counts as not caught up, and stops serving (`Participant::account_for`, and `participant/src/node/feed.rs`).

**Which test shows it.** `a_twin_that_has_run_through_the_loss_takes_no_grant_that_a_repetition_would_undo` in `harbourline/tests/recovery/retractions.rs` failed without the fix.

**What it cost.** Such a replica says `NOT_READY` until the accounts are in, as every other does. With a twin that stays away, that is 20 s.

**A second reader** followed a grant that is already on its way when the replica learns of the loss. By reading, it can be sequenced before the repetition only if the log is resumed within the ten seconds for which a send lasts.
It is then revoked, so nobody gains a right by it. That was [bug 899](899-a-repetition-revoked-a-later-grant.md).
