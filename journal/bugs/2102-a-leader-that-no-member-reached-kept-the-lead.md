# 2102: a leader that no member reached kept the lead

**Who found it.** An independent, model-run test of `85bf3a9d` on real processes.

**How it showed.** Members lost their way to the leader alone. The followers kept sending them to it, nothing settled, and all four said that they were ready.

**The cause.** A leader gave way only for what its peers or the object store showed.

**The fix.** A follower tells the leader of the members that it has been sending on for 3 s. The leader hands over to it if it lacks the mediator among those, or more of them than it has participants (`replica/ordering/seekers.rs`).

**What was rejected.** A leader could give way whenever it has no mediator, with no new message. But mediators that are down would then pass the lead round.

**Which tests show it.** `a_leader_gives_way_once_if_the_mediator_or_most_participants_reach_only_its_followers`. `one_participant_that_does_not_reach_the_leader_does_not_move_the_lead` looks for a false alarm.

**What it cost.** A new message between replicas, so the fix waits for format 6. A minority of the participants that cannot reach the leader still cannot trade.
