# Bug 134: a follower whose machine was suspended took itself to be in touch

**How it showed.** On the cores. One follower's machine was suspended for five seconds, during which the other two made a commit. The leader then died, the other follower was put back to a snapshot of its memory, and the first woke.
The two elected a leader that lacked the commit, and asked no witness. With a mere pause in place of the suspension, the two waited, and nothing was lost. A leader that was put back went on with such a follower in the same way.

**What caused it.** The fix of [121](121-a-snapshot-with-memory-votes-at-once.md) rests on the replica that knows that it has been out of touch. It measured that by its monotonic clock (`consensus/contact.rs`), which stands still in a suspended machine.

**How it was fixed.** A replica now watches for time that its monotonic clock has missed (`replica/clock.rs`). Its own wall clock shows that if it steps ahead by 50 ms. If that has stood still too, a peer's shows it by being 0.3 s later than the promptest of its messages allows.
A first form went by the latest message, and so took a slow link that recovered for a jump (`a_slow_link_that_recovers_is_not_taken_for_a_clock_that_jumps`). It did the same with late messages after a start, so peers' clocks count only once the restart rule is through.
A replica that has lost time trusts nothing that it has timed, however short the silence seemed.

- It is out of touch until a leader has readmitted it and it has every commit again. Its votes then need a witness, and the object store is not enough ([135](135-a-snapshot-that-no-witness-contradicts.md)).
- If it leads, it stamps nothing until every follower has shown that it holds no entry which the leader lacks. Failing that, there is an election. This replaces a weaker check, by a majority, after a step of a second.

The shell now reads the two clocks again if it was stalled between them, which would look like a step. No message has changed its form: a voter says that it has lost time by leaving the end of its log out of its pre-vote.
Two machines that have lost the same time on both of their clocks show nothing. That is part of what is left of 135.

**Which tests show it.** `a_follower_that_was_suspended_elects_nobody_with_a_machine_that_runs_on_from_a_snapshot` and `a_leader_that_runs_on_from_a_snapshot_commits_nothing_with_a_follower_that_was_suspended`, in `sequencer/src/tests/reverted.rs`,
fail without the fix. So does the storm `no_commit_is_lost_whenever_a_snapshot_shows_in_the_clocks_or_the_generation`, in which every pause is a suspension. No real machine was suspended.

**What it cost.** A wall clock that is set ahead looks the same. With all replicas up, that stops ordering for a few round trips, and with four of five it takes an election (`a_clock_that_jumps_needs_no_witness_while_a_majority_and_one_more_are_up`).
With a bare majority, ordering halts until every participant's nodes have been heard or another replica is back (`two_replicas_whose_clocks_jump_go_on_once_every_participant_or_the_third_replica_answers`). A clock that is slewed costs nothing.
A link that recovers after it has been 0.3 s slow for five minutes or more can still pass for a jump, and a peer's clock that was set back lately can hide one of up to 5 s.

**A second reading** looked for a halt that does not end. In 1,000 storms one replica was dead, and the others' clocks stepped amid pauses, suspensions and cuts. Ordering went on each time once the faults had ended, with every participant up. The changed tests are as strict.

**A third reading** kept one participant away, and tried 120 mixes of slow links, slow disks, a store that hangs and clocks that jump. It found two halts with four replicas of five up, [780](780-votes-in-touch-were-not-counted.md) and [781](781-a-candidate-voided-its-own-canvass.md),
and one just after a start of all, [782](782-no-witness-for-a-replica-that-had-just-started.md). With those fixed, ordering went on within 30 s in every mix.
