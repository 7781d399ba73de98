# Marking replicas out

**This was built, and then taken back,** since it [lost commits that are kept without it](bugs/1380-a-roster-outlived-its-release.md). The code, the model and the tests are kept as [a patch](marking-replicas-out-on-disk.patch),
which applies to the commit that added that file. The rest of this entry is as it was written before.

**The problem.** After the loss of a site, three or five replicas are a bare majority. One that restarts, is paused or has its clock stepped may have forgotten a commit that it made with the lost site, so the log halted ([bugs 980 to 983](bugs/980-a-lost-site-and-one-more-fault.md)).
If the survivors have promised to commit nothing with that site, one that kept running knows that it has every commit.

## The draft, and why it was unsafe

[The draft](marking-replicas-out.patch), which applies to `ef6ff151`, kept the promise in memory. A *sealed* member vouched alone for any start, on any disk. But a process stays sealed for ever if it is cut off and replaced, and so does a snapshot.

- Such a process vouches for an empty disk long after the roster has ended, and every commit since is lost. No rule can tell that from the case which the draft was for. The model shows it as `VouchForAnyDisk`.
- For whole disks, the draft raised the term before a release. By reading, a cold start forgets the roster and skips that step, so one moved replica and a restart could fork the log.

## The rule

1. When a bare majority is left, its leader proposes a roster at its last entry. A member that has synced that entry, and is still in its term, *binds* itself to exchange nothing of Raft's with the others. It writes that in the file `roster` before it says so.
2. A member that has heard all say so is sealed.
3. A restart or an election needs nobody else if **every member says that it is bound**, and one is sealed and has lost no time.
4. A member is released only when all have written that they are leaving. One that starts says nothing of its bond but in its answers, and stays bound only if a fellow vouches alone. Otherwise it leaves any roster that its disk or an answer shows.

To be misled, all the members must now be back in the roster's time together, as old disks, snapshots or old processes. They are a majority, so that is a disaster, and the witnesses still get their moment to object.
That is the one case in which the log may go on where it used to wait. (It takes only one damaged disk, as bug 1380 shows.) A record in the log would not have been simpler, since a member must speak of its bond before it has applied anything.

## What was checked

`crates/models/src/quorum/roster.rs` adds the roster to the model of [the quorum rule](quorum-rule.md), with empty disks, copies from the time of the bond, and members that stay sealed for ever.

| replicas | starts | campaigns | subject | states |
| --- | --- | --- | --- | --- |
| 3 | 1 | 2 | an entry, as a test | 416,521 |
| 3 | 1 | 3, in three terms | an entry, and a lease | 2,771,754 and 2,878,961 |
| 3 | 2 | 1 | an entry, and a lease | 11,244,167 and 673,655 |
| 3 | 3 | 2 | the head | 973,165 |
| 5 | 1 | none | the head | 1,327,207 |

No promise broke. The last row shows little, and a search of five with a campaign did not end in five minutes. So five rests on the argument, the storms and the simulator.

| taken away | what breaks |
| --- | --- |
| waiting for the others before a release | a term has two leaders |
| learning of the bond on an empty disk | the same |
| binding only in the term, and with the entry | a successor does not know of a lease |
| asking that the starter's disk is bound | a sealed old process misleads it |

The draft's model had broken the promise about leases, for no known reason. This one does so too if two of three restart on whole disks, in a history with no roster at all: leases are in memory, and a cold start goes by the clocks. With one disk at a time it holds.
The model also found two gaps in earlier versions of rule 4. A copy from the time of the bond rejoined through all, and went on saying that it was bound although an answer had said otherwise.
And after 11 million states, a leader proposed a roster that nobody heard of, lost its disk, committed with the replica that was out, and came back on the bound copy to bind its fellow.

Rosters are rare in a storm. So a trial build marked out any replica after 0.6 s of silence. It passed 750 new simulated runs, of ordinary storms, moves and disasters. Of 159 tests of old disks, snapshots and storms, eight failed, each about whether the log halts, and none lost a commit.
That was before the second gap was closed. Seed 60500000004 then halted for good. A late message from a dead replica had probably begun its 2 s afresh, since the seed passes now that a refusal outweighs such a message.

## Which replicas are marked out

A replica that is out cannot stand in for a member that dies.

| option | verdict |
| --- | --- |
| Any that has been silent for 20 s | It was built, and `a_new_leader_sends_its_only_follower_each_entry_once_and_no_more_than_a_window_at_a_time` failed. A follower is cut off for a minute, and is back as the leader dies. Two sound replicas of three then halted, which the manual rules out |
| The same, with a bond that lapses | The seal must lapse first, so a restart could take no longer than the halt in that test does |
| A member may leave alone | One old disk then loses a commit |
| **Only one whose address has refused connections for 2 s** | Chosen. Its process has ended, so it could not have rejoined without that member anyway |

## What is left

- A silent site is not marked out, and an empty or older disk still waits. Both are stated limits, whose remedy is a fourth or sixth replica.
- So the rules about replicas that are out of touch stay. They are all that protects an odd count which has no roster.
- If a firewall refuses in the name of a replica that still runs, or a member's disk cannot be written, a replica that comes back does not count until the member is mended or replaced.
