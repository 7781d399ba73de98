# 2105: a move during a halt could never be announced

**Who found it.** An independent test of the ordering service, at `85bf3a9d`.

**How it showed.** The moved replica won the election before its address was in the registry, and neither members nor governance found the leader.

**The cause.** The second `move-sequencer` dialled only the recorded addresses.

**The fix.** Whoever makes, proposes, signs or submits a move dials the replica at its new address, if its pinned key answers there. Members learn of it from the followers.

**Which test shows it.** `a_move_during_a_halt_is_announced_though_the_moved_replica_leads`.

**What it cost.** Each step of a move waits up to 5 s if the new address drops packets. No trade settles until the command has been given again, if that replica leads.
