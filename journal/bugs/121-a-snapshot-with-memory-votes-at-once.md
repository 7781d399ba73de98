# Bug 121: a machine that ran on from a snapshot voted at once

**How it showed.** In a test of the cores, one follower was cut off, and the other was put back to a snapshot with its memory while the leader was away. The two elected a leader that lacked a commit.

**What caused it.** The restart rule runs when a process starts, and this one had not.

**How it was first narrowed.**

- A running replica that hears a mark beyond its own log goes through the restart rule. It claims no seat in doing so, since it may be [a process that was replaced](102-replaced-sequencer-makes-a-second-majority.md).
- A replica does not campaign while a member or the object store has shown a commit beyond the end of its log, until all replicas have answered it. Raft would not elect it anyway.
- An election in which a voter has seen no commit for 0.6 s looks at the store first. The voter that was cut off is always such a one, unless the commit is younger than that.
- A process ends with `SEQUENCER_REPLACED` only after it has been told so for a second, because a snapshot does not know of its peers' later runs.

That left three cases, and each was then run on the cores, and lost a commit. No witness could be reached. The store's note was too old, and the member that knew better was slow to dial. Or the snapshot was of the leader, which went on in its term.

**How it was fixed.** The machine that was put back knows of nothing, but the replica with which it makes a majority knows that it has been out of touch. So the rule rests on that one.

- An election with such a voter no longer goes on when the store is silent. It takes one voter more than a majority, the answers of all replicas, every participant's nodes, or the store with a recent note and a second's wait for members (`replica/candidacy.rs`).
  That now holds for a candidate that has not caught up since its start, too. A voter is out of touch if it may lack a commit that is 0.6 s old, unless it has [heard the other all along](146-a-slow-election-needed-a-witness.md).
- A follower that has not heard its leader for 0.6 s takes nothing from it, and does not count for it, until so many followers have shown that leader their logs that one of them must have each commit (`consensus/contact.rs`).
  A leader that was put back never gets that, steps down, and meets the first rule.
- A leader that was put back makes new entries under old ids. So an append carries a hash of the log before it, and no follower takes two different entries for the same. A replica that holds such an entry ends with `LOG_FORKED` before it has served it.

Reading that change found two more ways to lose a commit, [144](144-old-heartbeats-put-a-follower-in-touch.md) and [145](145-a-deposed-leader-woke-beside-a-snapshot.md). A second reader found the first too, and [147](147-old-words-of-witnesses-counted.md) and
[125](125-a-halt-outlasts-the-stores-outage.md).

That reader's storm, `no_commit_is_lost_whenever_a_machine_runs_on_from_a_snapshot`, then puts one machine back amid random faults. It found three more.

- A replica that had just led, voted or started had never heard a leader, and so never lapsed. Those moments now count as the last in which it heard one (`a_leader_that_runs_on_from_a_snapshot_commits_nothing_with_the_leader_before_it`).
- A machine that was put back to the middle of an election counted the pre-votes and the witnesses of that time (seed 412). Every message now says since when its sender has heard the receiver, so that machine learns of the gap and asks again.
  A voter that is out of touch votes only for a candidate that has counted a pre-vote which it gave after the gap.
- A leader that had made entries twice was elected for them, and the others ended with `LOG_FORKED` (seed 330). A vote now carries a hash of the voter's log, and it is the maker of those entries that ends.

Longer sweeps found [149](149-a-leader-stamped-its-lease-twice.md), [240](240-a-follower-that-started-followed-a-snapshot.md) and [241](241-a-snapshot-of-an-earlier-run-halted-the-log.md).
Two outcomes that lose nothing needed an operator until they were fixed. Of five replicas, a second could end with `LOG_FORKED` if it held an entry that was made twice and never committed ([137](137-a-snapshot-ends-a-second-replica.md)).
And a machine that was put back to the middle of a check of the log could have the sequencers halt with `LOG_LOST`, though another disk had every commit ([136](136-one-snapshot-halts-the-log.md)).

**What the cores cannot tell apart.** Take two runs, in each of which one follower is cut off and then comes back, the leader dies, and a member's node is down. In the first, the other follower is paused before the leader's last commit. In the second, it acknowledges that commit,
which only that member reads, and is then put back to the moment of the pause. The store's last note is from before the commit. Both followers, the store and every member that is up then have the same memory, disks and messages in both runs.
The first must go on, since the ledger promises to outlive one replica and any member. So the second does too. Only a write outside the machines for which every commit waits would tell them apart, and the ledger promises to outlive the object store as well.

In the same way, a snapshot that is taken, overtaken and put back within 0.6 s leaves what an ordinary failover leaves. The answers of all replicas likewise count for 1.5 s.
In both cases the sequencers halt as soon as the member shows what it has read.

A second reader ran both cases, and both lose a commit. That reader did not accept that they are beyond a fix, and most of them have since been fixed as [135](135-a-snapshot-that-no-witness-contradicts.md).
A replica whose own machine was suspended did not know that it had been out of touch, which was [134](134-a-suspended-follower-takes-itself-to-be-in-touch.md).

**Which tests show it.** `a_machine_that_runs_on_from_a_snapshot_helps_to_elect_nobody_who_lacks_a_commit` and `a_machine_that_runs_on_from_a_snapshot_is_repaired_and_ends_no_peer_that_has_restarted_since`, in the sequencer's crate, failed before the first change.
`a_machine_that_runs_on_from_a_snapshot_loses_nothing_though_no_witness_can_be_reached`, `an_election_after_a_snapshot_waits_a_moment_for_a_member_that_knows_more_than_the_store` and
`a_leader_that_runs_on_from_a_snapshot_commits_nothing_with_a_follower_that_was_cut_off` failed before the second. No model has snapshots, and no real machine was put back.

**What it cost.** Availability. If one of three replicas is down and the other two have been out of touch, an election waits up to a second for members. It waits without a bound if the store is away or has no recent note, and some participant's node is away too.
`a_follower_that_was_cut_off_makes_a_majority_once_the_store_or_every_participant_answers` shows that. A follower that was paused or cut off rejoins two round trips later. Messages between replicas are a few bytes longer.
