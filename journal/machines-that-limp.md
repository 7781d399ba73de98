# Machines that limp

**Decided on 4 January 2027.** Raft notices only silence. At `33de29a` a leader whose packets were 30 ms late kept the lead, and the median wait at the peak rose from
about 20 ms to 180. On a link of 200 Mbit/s it rose to seconds. A slow follower kept its readers, and the median rose to 130 ms or more.

## Who judges

| option | status | |
| --- | --- | --- |
| A limit on commit latency | argued | It cannot tell a slow leader from distant sites or from overload, where moving only makes things worse |
| Followers time the leader | argued | A follower with a bad link sees a bad leader, and would depose a good one |
| The old check of the disk alone, which asked whether entries were committed without this replica for 0.3 s | removed at `fcb5c91` | It saw neither links nor processors, nor a disk that was only 30 ms slow |
| **Every replica probes every other, and judges itself by what two others achieve without it** | built at `fcb5c91` | One rule covers link, disk and processor, and a replica's own bad view of the others cannot condemn them |

A link is judged by how much *later than usual* it is. By absolute round trips, a site that is simply far off would lose its readers to sites that are
further from them. Each figure is the worst of 100 ms, and not the mean: a process that is frozen for a fifth of the time adds only 2 ms to the mean.

Comparison cannot tell a slow leader from a load that would slow any leader. Only a trial can. So a leader that was handed the lead is not judged until it has
shown that it can be quick, or for five minutes.

## Moving away, or hedging

A reader could instead subscribe at a second replica whenever the first is 20 ms late, take each envelope from whichever brings it first, and keep the quicker after half a second.
That was built at `9fdb97a`, as a core in the sequencer's deterministic world and not on sockets, and removed at `fba9256`. At the first of those,
`cargo test --workspace --lib hedging -- --nocapture` compares them. Twelve readers are each sent 100 envelopes of 1 KB a second, for 6 s. Each pair is moving away alone, and then with hedging too.

| | p99 of the first 2 s, ms | p99 afterwards | KB a second for a reader | its wake-ups a second | its new connections a second |
| --- | --- | --- | --- | --- | --- |
| calm | 7, 7 | 7, 7 | 119, 119 | 100, 100 | 0, 0 |
| calm, but one sync in 500 takes 40 ms | 32, 32 | 33, 33 | 119, 122 | 97, 100 | 0, 0.06 |
| a follower is 30 ms late | 37, **8** | 8, 8 | 119, 122 | 100, 103 | 0.06, 0.06 |
| it is late only toward members, and so sends nobody away | 36, **7** | 37, **7** | 119, 122 | 100, 103 | 0, 0.06 |
| the leader is 30 ms late | 80, 68 | 8, 8 | 119, 139 | 99, 113 | 0.06, 0.39 |
| all are slow, as under overload | 54, 47 | 52, 47 | **113**, 224 | **57**, 112 | **0**, 2 |

In calm, moving away costs 300 small messages a second among three replicas, whatever the number of members, and costs members nothing. Hedging costs nothing in perfect calm, and 3% with hiccups.

We had argued that hedging would be dear in calm, and that was wrong. It is also the better of the two under a slow follower, since it acts in a few round trips and not in 0.7 s. We kept moving away for the last row.
A reader cannot tell a slow replica from a slow ledger, so when all are slow every reader hedges all the time. That doubles what the replicas send, and adds two handshakes a second for each member, when there is least to spare.
A budget for hedges would bound that, and was not built. The leader's case needs the detector in any event, so hedging would be a second mechanism beside it. What we gave up is the fourth row, where the
member now raises [`NODE_SLOW`](#members-that-limp) and stays.

A client is a reader too, of its participant's replicas. With one of the cash issuer's two replicas frozen for half of the time, votes were not delayed, but the p99
stayed at 71 to 78 ms against 29, because the client stayed where it was. Since `f98ae29` the Rust client probes both, and moves by the same rule. A replica whose link to the
sequencer is slow answers its clients promptly, so the leader now tells each connection how late its reports arrive, and `lag_ms` includes that. Since `f81b584` the Python client does the same.

## Members that limp

Operators could see only `lag_ms` of a mediator or a participant. Since `5dd0064` each samples how late a timer fires on the thread that reads the log, and how much later than usual its reports reach the leader.
The leader hands back the median over all members, and a node that is far above it raises `NODE_SLOW`. That cost five wake-ups a second, and [now costs one](one-thread-for-a-participant.md#the-rest-of-a-turn). Comparing a node with its twin was argued against, since most participants
have none, and twins that share a slow link would excuse each other. Batches cannot stand in for the timer, because an idle member's are up to 50 ms old when they are sent.

The same commit sends readers back to a replica that has recovered, where no site says which is theirs. Before, two faults on one machine left the leader serving everybody.

## A leader that falls silent

A frozen leader cost 369 ms, for two reasons: followers waited 300 ms or more, and members waited 400 ms for word from a leader that would never speak.

| option | status | |
| --- | --- | --- |
| Shorter timeouts for all | argued | [Starved machines](starved-machines.md) would elect all the time |
| A shorter patience for members | argued | Every hiccup would make a thousand members shake hands again |
| **A follower waits 140 ms and a round trip, or three times as long as that leader has lately been overdue** | built at `8c3f3a8` | It only starts a pre-vote, so a majority must agree |
| **A member leaves its leader when its stream shows another's epoch** | built at `8c3f3a8` | It needs no timer, and is never wrong |

`cargo test --workspace --lib failover -- --nocapture` freezes the leader 15 times. With three replicas a member committed again after 334 to 408 ms before, and 152 to 166 ms at `8c3f3a8`. With five it is now 156 to 169.
That world has no handshakes. Sites 20, 50 and 80 ms apart, which lose 1% of their messages, keep their leader for two minutes. So do machines that all stall at random, except that in two seeds of twelve the lead
moved once as the starving began. A member that was *reading* from the frozen replica still waits 400 ms, and so do the trades that need it.

That test also showed that the fail-slow detector flapped on such machines: five replicas changed their leader seven times in two minutes. It compared a replica with the second best of four others, in one round.
It now takes their median, and the upper quartile of their last 16 rounds.

## A leader that is busy, and a link that fills

On separate machines at 12,400 trades a second, with no fault, the lead moved twice in three minutes, for a link that was 56 ms late against 2, and 14 against 1. The leader's own queues were being taken for a limp, well below overload.
Since `8c3f3a8` the margin grows with the square of the log's flow, from 10 ms at 6,000 trades a second to 100 at 18,000. The price is that a leader which really is 30 ms late keeps the lead at such a load.
A lasting overload also goes on excusing the leader for up to 10 s, since the move at twice capacity (see below) probably came in a lull. Each has a test that failed before. Neither has been run again on real machines.

A narrow link cannot be seen until it fills, short of flooding it on purpose. So a leader whose link is later in each of three rounds now gives way without waiting for six. On a load that rises as the peak's swing does, the longest wait
is 46 to 63 ms in nine phases, against 83 to 100 with six rounds. Our first rule asked that the queue double, and passed its test only by a lucky phase. If messages can overtake each other, as they cannot on one TCP connection, Raft sends
all that is in flight again, and the wait is up to 378 ms.

## On separate machines

These are two runs of `bench --seed 7 --replicas 2 --cluster …` at `fcb5c91`, on 15 machines with 90 cores in all, as in [the guide](../docs/develop/measuring.md#across-machines).
Each fault lasted 12 s, and struck the three replicas in turn, so it mostly met the leader. The figures are p99s of single seconds, in ms: the median of the eight before, the worse of the first two, and the worst
of the next ten. Every fundable trade committed. The canary audit was not run.

| fault | on | acted after, s | before | first 2 s | afterwards |
| --- | --- | --- | --- | --- | --- |
| packets 30 ms late | the leader, three times | 0.85, 0.70, 0.72 | 30, 34, 33 | 281, 319, 288 | 32, 47, 52 |
| 200 Mbit/s | the leader, twice | 0.85, 1.27 | 39, 27 | 833, 540 | 49, 38 |
| | a follower | not needed | 29 | 44 | 44 |
| 3% lost, 20 to 50 ms late | the leader, twice | 0.80, 1.27 | 26, 26 | 514, 1,657 | 41, 48 |
| | a follower | 0.71 | 32 | 245 | 32 |
| | a mediator | not needed | 24 | 31 | 39 |
| 200 disk operations a second | the leader, twice | 0.78, 0.73 | 32, 27 | 389, 414 | 52, 46 |
| | a follower | 0.63 | 29 | 392 | **63** |
| frozen for 50 ms of every 100 | the leader, twice | 0.92, 1.11 | 30, 29 | 103, 116 | **67**, 40 |
| | a follower | 0.97 | 29 | 118 | **67** |
| | a mediator | not needed | 36 | 31 | 35 |

The aim was to be within twice the earlier p99 from 2 s on. Three single seconds, in bold, were not. Seconds without any fault reached 106 and 152 on these machines.

| the leader is | longest gap between commits, ms | aim |
| --- | --- | --- |
| stopped | 36, 46, 48 | 50 |
| killed | 86, 145, 53 | 250 |
| frozen | 369 | 250, **missed** then: [see above](#a-leader-that-falls-silent) |

With all three replicas' packets 10 ms late for 45 s, nothing moved.

### Again, with held calls and the quicker failover

This is one run at `585f03b` on 13 machines with 74 cores, of which each sequencer had four. These machines were slower and far less steady than those above: with no fault the median was about 50 ms, for `25e018a` as well, and single
seconds' p99s ranged from 21 to over 150. So "within twice" cannot be judged from this run. It had 22 faults: the five kinds above on each replica in turn, loss and a stutter at a mediator, a stutter at the cash issuer's replica and at the busiest member, and the three below.
Every fundable trade committed, and the longest wait was 831 ms, where it had been over 1,657. Every limping leader was replaced within 1.6 s. Twice the lead also moved away from a replica that had not been struck.

| the leader is | longest gap between commits, ms | aim |
| --- | --- | --- |
| stopped | 85 | 50, **missed** |
| killed | 180 | 250 |
| frozen | 263 | 250, **missed** |

At `2f98ea1` the same machines ran the peak for 30 minutes with no fault, in three sites 20 ms apart. The median was 117 ms and the p99 199, and every fundable trade committed.
**The lead moved twice**, where the aim is never: once during the set-up, for a link that was 152 ms late, and once after 49 s, for a disk that took 33 ms against 8. It then stayed for 29 minutes.
One follower raised `SEQUENCER_SLOW` twelve times, mostly for syncs of 20 to 28 ms against 2 to 4. We did not find out whether those virtual disks really were slow.

## On one machine

This is one run at `d1622ea` on 32 cores, of `bench --seconds 196 --replicas 2` with a fault of 10 s every 22 s, such as `--fault 10000:slow:sequencer-leader:10000:delay_ms=30`. Every fundable trade committed.

| fault | on | before | first 2 s | the next eight |
| --- | --- | --- | --- | --- |
| `delay_ms=30` | the leader; a follower; a mediator | 48; 36; 43 | 293; 43; 60 | 54; 46; 72 |
| | one of the cash issuer's replicas | 70 | 127 | 61 |
| `mbit_s=200` | the leader | 34 | 51 | **276** |
| `runs_percent=50` | the leader; a follower | 56; 45 | 170; 55 | 58; 65 |
| | one of the cash issuer's replicas | 56 | 101 | 54 |

The narrow link was wide enough for the first four seconds, at the bottom of the load's swing. It was found once it filled, and that cost two seconds.
Killing the leader stopped commits for 144 ms. Neither follower was found to limp in this run. Their p99s did not rise either, probably because each had lost its readers to an earlier
fault, and nothing then sent a reader back. So those two figures prove little.

## Wrong guesses

- **That probation would be enough under overload.** At 32,000 trades a second on the 15 machines, the lead moved at least twice in a minute. A saturated leader's links really are slower than its
  followers', and it was quick often enough to end its probation. Since `f98ae29` a leader is not judged while it turns work away *and* the log carries at least half of the most that it ever has.
  A limping leader turns work away too, but its log carries little. That was not run again on separate machines. On one machine, `bench --seconds 40 --rate 28000` at `d1622ea` still moved the lead **once**, for a
  disk that was 96 ms against 28. So the aim of no move at twice capacity was missed, and [more was done](#a-leader-that-is-busy-and-a-link-that-fills).
- **That a limping leader is equally bad to both followers.** Under packet loss one follower saw 458 ms and the other 110, and the first stood aside as well. A follower's link is no longer judged while the leader limps.
- **That a stopping leader should send its readers away first.** No replica can admit a reader during an election, so they waited for a repeated question. It now keeps them until it exits.

## Not done

The 1,657 ms above were a time to retry, which [held calls](held-calls.md) deal with. The first tables of real machines are from before that. The lead still moves now and then without a fault, and under overload on a starved machine.

## The thresholds

Nothing moves when all are slow, or because a site has always been far off. A busy leader has queues of its own, so above about 6,000 trades a second
the 10 ms grow with the square of the load, to 100 ms at 18,000. A leader is not judged at all under overload, nor for up to 10 s after a lasting one. The lead does not move back when a replica recovers. If the new leader is
slow too, the load is to blame, and it keeps the lead ([journal](machines-that-limp.md)), unless its disk alone takes 3 s over a sync.

A leader that cannot serve gives way too:

- One that has lost the object store for 3 s, or whose backlog has reached 512 MiB or half of `retention.backlog_bytes`, hands the lead to a replica that has the store. Any such replica sends away the readers that wait for the archive.
  If the store is away or full for all of them, the lead stays where it is.
- One whose entries have reached no majority for 3 s, as when its link drops large packets, steps down unless it knows that the others cannot elect a leader without it. So does one whose disk alone has hung for 6 s, if it has not managed to hand over. It waits twice as long each time that this happens within ten minutes, and for that long no leader that limps hands over to it.

A follower that needs a snapshot is sent one at a time, and the leader keeps up to 256 MiB of later entries for it. It is not ready until it has caught up with those.

A leader that is stopped with `SIGTERM` hands the lead over before it exits. One whose process dies is replaced as soon as its connections close, and its successor orders from 0.13 s and a round trip after the last answer to it.
One that merely falls silent, as when it is frozen or its machine has gone, is replaced after 0.14 s and a round trip. Its followers wait longer, up to
0.3 to 0.5 s, if it has been irregular in the last minute, is overloaded, or has only just started. Members that were reading from that very replica move after 0.4 s.

Each mediator and each replica of a participant samples its own delays five times a second, or its stalls once a second while it has had none, and the leader tells it the median of all members'. One that has been
more than twice as slow for some seconds, and 20 ms slower still, raises [`NODE_SLOW`](../docs/operate/runbook.md#node_slow). A link is judged by how much later it is than usual, so a site
that has always been far off raises nothing, and neither does a node that has been slow on its link ever since it started.
