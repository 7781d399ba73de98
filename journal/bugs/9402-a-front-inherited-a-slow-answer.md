# 9402: a front inherited the slow answer of the replica before it

**Who found it.** The seed 80041000014 at `6c8389d8`. Six seconds after the last fault, a fresh trade met a silent node.

**The cause.** The members' outboxes had waited for an election, so the leader's first answer was slow. They then accepted a front's invitation, which left that mark standing. When the front sent them back to the leader 3 s later,
each took that for a flap, and paused before it dialled: one for over 1.3 s. The leader meanwhile counted them as silent. Why the front gave up was not traced. It may whenever it no longer finds that the replicas span sites.

**The fix.** Accepting an invitation clears the mark, as the end of any other connection does.

**Which test shows it.** `a_front_is_not_blamed_for_the_slow_answer_of_the_replica_before_it`, and the seed.
