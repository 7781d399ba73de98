# 10104: a leader that the mediators could not reach kept the lead

**Who found it.** An independent, model-run test of the log.

**How it showed.** The mediators lost their way to the leader alone, while the next replica in the list lacked the object store. Nothing committed for as long as the cut lasted, although two sound followers were within reach.

**The cause.** A member that loses the leader tries the next replica, which sends it back. So only that one ever reported the mediators, and the leader had no other candidate once it had turned that one down.

**The fix.** The leader takes the first replica that is fit to lead, from the one that reported on. If the mediators cannot reach that either, the same rule moves the lead further. It never goes past the leader's own seat, so one unfit replica does not pass it round.

**Not chosen.** Members could go on from the replica that redirected them. Each follower would then see them a third as often, and every such handover would take longer.

**What it costs.** Nothing otherwise.

**Which tests show it.** `a_leader_that_the_mediator_cannot_reach_gives_way_although_the_next_replica_lacks_the_store` failed without the fix. So did the script.
