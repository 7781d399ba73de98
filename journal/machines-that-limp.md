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

A reader could instead ask a second replica whenever the first is late, and keep whichever answers first. We did not build that, so this comparison is argued.

| | moving away | hedging |
| --- | --- | --- |
| cost in calm | 300 small messages a second among three replicas, whatever the number of members | a second connection for each member, and a second copy of every batch that is late. An idle member cannot tell late from quiet |
| time to act | about 0.7 s | one hedging delay, on every batch |
| a slow leader | hands over | not helped, since all writes pass through it |
| a link that is slow only toward one member | **not seen** | helped |

The leader's case needs the detector in any event, and the readers' case then came free. The last row is what we gave up.

A client is a reader too, of its participant's replicas. With one of the cash issuer's two replicas frozen for half of the time, votes were not delayed, but the p99
stayed at 71 to 78 ms against 29, because the client stayed where it was. Since `f98ae29` the Rust client probes both, and moves by the same rule. A replica whose link to the
sequencer is slow answers its clients promptly, so the leader now tells each connection how late its reports arrive, and `lag_ms` includes that. The Python client does not move.

## On separate machines

These are two runs of `bench --seed 7 --replicas 2 --cluster …` at `fcb5c91`, on 15 machines with 90 cores in all, as in [the guide](../docs/deploy.md#measuring-across-machines).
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
| frozen | 369 | 250, **missed**: silence is still found by a timeout |

With all three replicas' packets 10 ms late for 45 s, nothing moved.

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
fault, and on one machine nothing sends a reader back. So those two figures prove little.

## Wrong guesses

- **That probation would be enough under overload.** At 32,000 trades a second on the 15 machines, the lead moved at least twice in a minute. A saturated leader's links really are slower than its
  followers', and it was quick often enough to end its probation. Since `f98ae29` a leader is not judged while it turns work away *and* the log carries at least half of the most that it ever has.
  A limping leader turns work away too, but its log carries little. That was not run again on separate machines. On one machine, `bench --seconds 40 --rate 28000` at `d1622ea` still moved the lead **once**, for a
  disk that was 96 ms against 28. So the aim of no move at twice capacity is missed.
- **That a limping leader is equally bad to both followers.** Under packet loss one follower saw 458 ms and the other 110, and the first stood aside as well. A follower's link is no longer judged while the leader limps.
- **That a stopping leader should send its readers away first.** No replica can admit a reader during an election, so they waited for a repeated question. It now keeps them until it exits.

## Not done

After a stall, a trade that was told `OVERLOADED` still waits up to 1.5 s to retry, which is the 1,657 ms above. Nobody has run 30 calm minutes, or sites 20 ms apart for as long.
