# Bug 988: a storm of reconnections prolonged a restart

**How it showed.** Among 500 participants on one machine, a restart of all sequencers was followed by 11 to 26 s of elections.

**What caused it.** Each member has two connections, and gave each up after 0.4 s of silence. A replica is silent until it has a leader, so all members kept dialling, and each attempt cost both ends a handshake.
That starved the sequencers, which lost their leader or found that they limped. Either closes hundreds of connections at once, and so the storm fed itself.

**What was tried.** The runs had 300 participants and three sequencers, on four cores of a busy machine, which is nearly five times as crowded. The time is from the start until every node was ready.
The first row is a build for profiling, and the others are slower development builds.

| rule | seconds in each run |
| --- | --- |
| as before | 3.7, 6.8, 9.9, 12.0 |
| patience doubles with each round of replicas in which none has answered | 3.4, 4.1, 7.7, 9.7, 12.0, 17.0, 17.6, and once over 60 |
| the same, alternating with the next row | 3.2, 3.7, 4.4, 4.8, 5.3, 7.3, 7.7, 10.0, 10.7, 28.8, 29.3, 30.3 |
| the same, and flaps are damped | 1.9, 3.3, 3.6, 4.2, 4.4, 4.7, 5.0, 5.2, 5.2, 5.5, 7.5, 7.8 |

The second row was the first guess: that the storm came *before* the first election. It does not help alone. The logs showed the first leader within 3 s, and the collapse after it.
In the last two rows the wait was given up after 25 s, and the machine's other load varied widely, so they show a direction and no ratio. A restart among 500 participants on a quiet machine has not been timed.
The first build with damping seemed to help in eight runs, although it never counted a flap. Its unit test showed that, and those runs had been luck.

**How it was fixed.** A flap is a connection that took 0.2 s or more to get an answer on, and then ended. From its second flap on, a member doubles its patience, and waits a random time of up to 0.7 s for each before it dials again, to at most 2.1 s.
Four seconds of service forgive all. A ledger whose replicas answer quickly never pays this, and neither does a single failover. The pause between attempts that get no answer stays under 0.2 s,
because a leader that audits its log gives members only a second to object.

**Which tests show it.** `a_member_sits_out_the_election_that_follows_an_outage_of_all_replicas` and `members_spread_out_once_slow_connections_keep_ending_but_not_quick_ones`, in `stream/src/route.rs`.

**The storm could still feed itself where processors are short.** With six sequencers and 500 participants on four cores of a busy machine, the first commit came 11.8 s after a restart. After a second restart, leaders kept changing for three minutes, until the run was ended.
The sequencers spent four fifths of their time in the threads that do handshakes, mostly on P-384, and sessions are never resumed. That was before the fix of [bug 1332](1332-a-refill-made-the-leader-give-way.md), which covers some of those changes of leader.
With that fix and 125 participants on those cores, which is still twice as crowded as 500 on a whole machine, every node was ready after 1.4, 1.5, 1.7 and 2.5 s. A run with 500 there gave no figure within its 210 s.

**What caused that.** In the logs of such restarts, the replicas met each other after 2.4, 4.5 or 8.4 s. Their own handshakes waited behind those of all the members, and were given up after 2 s.
Each handshake was done in full even if its caller had long hung up. And three of a replica's six operations on P-384 were for the knock, which matters only in a flood.

| option | verdict |
| --- | --- |
| resume sessions (argued) | A restart forgets the tickets, and each connection should prove its certificate afresh. |
| do handshakes at a low priority (argued) | The replicas' own would still queue behind the rest, and a failover on a busy machine would starve. |
| answer the newest caller first (argued) | A flood would then starve members that have a place. |
| a queue for replicas, no answer after a hang-up, and a knock checked only on displacement (built) | Chosen. A stranger can claim to be a replica, and then shares that queue, which is no worse than before. |

These runs had 500 participants on three cores, and all six sequencers on a fourth, of a busy machine. Only the sequencers' build alternated. The three changes were not timed apart.

| sequencers | first leader, s | first commit, s | every node ready, s | their processor time, s |
| --- | --- | --- | --- | --- |
| before | 4.0, 3.3, 4.4 | 37.9, 15.6, 27.3 | 40.8, 19.0, 30.8 | 39, 17, 29 |
| after | 2.5, 2.4, 2.5 | 9.0, 9.0, 5.3 | 18.6, 12.0, 14.6 | 17, 10, 13 |

`a_replica_overtakes_the_members_that_wait_and_none_is_answered_that_has_hung_up`, in `sequencer/src/node/handshakes.rs`, fails without either of its two rules.

With all nodes sharing eight cores of that busy machine, one member's first commit came after 2.5, 3.0, 3.9 and 4.5 s, and every node was ready after 4.5 to 8.0 s. With twelve cores that others used more, it came after 2.8, 6.4 and 9.3 s.
The leader was ready within 3.4 s in all seven. In the first four, it stayed, and the members used nearly three times the sequencers' processor time.
