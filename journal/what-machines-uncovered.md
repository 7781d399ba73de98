# What separate machines uncovered

[The first runs](many-machines.md) left four defects and a p99 of 75.6 ms. This is what lay behind them. Every run is listed
[below](#every-run), with its commit and its machines. Each was made once, on machines
whose speed varies by a factor of two, also from one minute to the next.

## Slow to return after a power loss

Quiet participants had taken 6 to 18 s, and some longer. I did not profile it, but the sum fits. They had lost up to 50 s of unsynced
writes, or about 90 segments. Each segment cost each of 150 readers three requests in a row, eight readers at a time on each replica, at
20 ms a request: half a minute in all.

| option | |
| --- | --- |
| keep a minute of the log in memory | 0.8 GB at peak and more above it, read from the disk at every start. Not built |
| sync a participant's store every second or two | 150 nodes on one machine would add a hundred syncs a second to the sequencer's disk. Not built |
| sync it with each backup (`a0dee42`) | that moment waits for a disk anyway, and the loss is 10 s at most |
| share directories between readers, and fetch up to 24 segments side by side (`51c039d`) | one request a segment, and one round trip for many |

I built the last two together, so I cannot say what each gave. At 20 ms, all 151 nodes were then ready 0.9 to 3.8 s after their start, and
2,785 fundable trades were lost instead of 21,734, though the gap between commits was also shorter, at 7.7 s against 9.3. A cached directory may be of a segment that has been
pruned since. So the first segment of each read is always opened afresh, and a failure further on only ends the read early.

## The stall of two seconds

We had suspected one of the three timeouts of 2 s. It was none of them. In three calm stretches, one or two machines lost their traffic for about half a
second. Twice I saw a machine's count of TCP timeouts rise, and twice, in the logs, many of its nodes give up on their sequencer in the same tenth of a second.
That accounts for 0.5 s. The first stall's logs were gone, so that it had this cause too is an inference. The rest showed in the fault run, where cutting off a mere *follower* gave waits of 1.5 to 2.3 s.

A member whose stream has stopped goes on reporting to the leader, and reports that it has read nothing. The leader took it for a reader that
cannot keep up, and gave it a pace. Its trades were turned away as `OVERLOADED`, and told to come back in up to 1.5 s. Since `1062951`, a reader that
reports without having moved is not judged, and has 0.25 s to catch up. In the test, a stream that stops for 450 ms had 266 of 3,000 trades turned away,
and now has none. On the machines, the longest wait while a follower was not heard went from 2,297 ms to 579 ms, in one run each on different clusters.

## Going back to one's own site

After any hiccup a member stayed with whichever replica it had moved to. That costs a hop between sites, and it also heaps readers on the leader:
one pause of a follower left it with no readers at all. Moving back on a timer would stop the stream for 0.4 s each time that the replica was still
away, so since `8df3c86` the member first asks for the head on a second connection. After the same pause, the follower had its 32 readers again.

## A wrong clock

The S3 library signs with the machine's clock, and has no way to give it another. So `aee0e3f` does two things. Our own object server allows a day,
as otherwise its one clock could stop every backup. And a leader that cannot archive gives way, but only if a majority of replicas agree that its clock
is the odd one. Without that condition, a store that is simply away would have the lead passed round for ever. A participant with such a clock still
takes no backups to S3, and says so.

## Where the time above the floor goes

To the leader's packets. These machines pass each packet through a tunnel, whose busiest thread spends 10 to 20 µs on it. At the top of the swing the
leader sends and receives 65,000 a second, that thread is 83% busy, and the median wait goes from 21 to 33 ms. On one machine, in its slow
spell, a member's round trip to the leader was 8 ms, against 1.4 ms to a follower. The leader's own threads were under half busy.

Fewer entries mean fewer batches and fewer envelopes of votes. In one run I changed the least gap between entries every 20 s, which is one swing.

| gap | the leader's packets a second, on average | p50 of each second | p99 of each second |
| --- | --- | --- | --- |
| none | not counted | 18-30 ms | 29-48 ms, and one hiccup |
| 1 ms | 68,000 | 18-25 ms | 26-41 ms |
| 2 ms | 57,000 | 19-27 ms | 28-44 ms |
| 3.5 ms | 49,000 | 22-31 ms | 34-46 ms |
| 5 ms | 44,000 | 27-36 ms | 40-53 ms |

**A wrong guess.** I suspected the kernel's pacing of TCP (BBR), tried CUBIC, and saw p50 go from 29 to 48 ms. I then put BBR back and took the readers off the
leader, and saw 55 ms. Neither change was the cause: the leader's machine had become slow, and with the lead moved to another, p50 was 29 ms again. In the second of those runs I also
attached a tracer to the leader, and made a stall of my own. Later, at 12,000/s and on one trace, p99 was 290 ms with BBR and 219 ms with CUBIC and no
slow start after idling. That is one pair of runs, so it is a hint and no more.

**Not built.** A follower could count an entry committed once it and the leader have both synced it, which saves a hop in each round. That changes what the restart
rule has to show, and there was no time to model it. The larger gain would be for members to send through their own site's replica, so that the leader gets
two streams in place of a packet for every vote. With 1,000 participants that is no longer optional: their reports and statuses alone are about 17,000 messages a second at the leader.

[The next entry](sparing-the-leader.md) builds both.

## Every run

| layout | sequencers | mediators | participants | object servers | driver | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 21 | 3 × 8 cores | 2 × 2 | 12 × 4 | 3 × 2 | 1 × 8 | 90 |
| 18 | 3 × 8 | 2 × 2 | 6 × 8 | 6 × 2 | 1 × 8 | 96 |
| 51 | 3 × 8 | 2 × 2 | 6 × 8 and 33 × 2 | 6 × 2 | 1 × 8 | 162 |
| 165 | 3 × 8 | 2 × 2 | 6 × 8 and 147 × 2 | 6 × 2 | 1 × 8 | 390 |

The sites of layout 21 were set to be 2 ms apart, which added nothing that could be measured. The others had no delay set.
"Tuned" means `net.ipv4.tcp_congestion_control=cubic` and `net.ipv4.tcp_slow_start_after_idle=0`. The machines' default is BBR.

| run | commit | layout | trades/s, seconds | what else | p50 | p99 | p99.9 | CPU a trade |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | about `016ba0f` | 21 | 4,000, 60 | | 29.4 ms | 78.6 ms | 454 ms | 2.66 ms |
| 2 | the same | 21 | 4,000, 60 | CUBIC; the leader's machine was probably slow | 48.5 | 88.1 | 125 | 2.38 |
| 3 | `e31ef9a` | 21 | 4,000, 60 | no readers on the leader, whose machine was slow; stalled by our own tracer | 55.5 | 1,577 | 2,424 | 2.43 |
| 4 | `e31ef9a` | 21 | 4,000, 60 | the lead moved to a faster machine, as in runs 5 to 8 | 28.6 | 51.8 | 69 | 2.74 |
| 5 | `e31ef9a` | 21 | 12,000, 40 | the cash issuer's core thread was 94% busy | 67.3 | 701 | 744 | 1.62 |
| 6 | `51c039d`, patched | 21 | 4,000, 100 | entries 0 to 5 ms apart, in turn | 25.9 | 46.5 | 101 | 2.69 |
| 7 | the same | 21 | 4,000, 100 | entries 2 ms apart; sites 20 ms apart; two faults | 161 | ∞ | ∞ | 2.49 |
| 8 | the same | 21 | 4,000, 420 | entries 2 ms apart; 25 faults | 37.3 | 6,054 | 9,232 | 3.20 |
| 9 | as `dfb9d9c` | 165 | 4,000, 60 | | 43.2 | 85.2 | 202 | 3.38 |
| 10 | as `dfb9d9c` | 165 | 4,000, 60 | 1,000 participants | 320 | 9,734 | ∞ | 4.80 |
| 11 | as `dfb9d9c`, with the fix of `1062951` | 51 | 12,000, 40 | no readers on the leader | 81.1 | 504 | 1,044 | 1.80 |
| 12 | `1062951` | 51 | 12,000, 40 | | 85.2 | 290 | 375 | 1.71 |
| 13 | `1062951` | 165 | 4,000, 40 | 1,000 participants; no readers on the leader | 92.9 | 1,138 | 2,478 | 4.66 |
| 14 | `1062951` | 51 | 12,000, 40 | tuned; the trace of run 12 | 85.6 | 219 | 275 | 1.68 |
| 15 | `1062951` | 165 | 20,000, 40 | tuned; goodput was 4,920/s | 7,813 | ∞ | ∞ | 1.62 |
| 16 | `1062951` | 51 | | did not start: an object server did not answer, and its log was not kept | | | | |
| 17 | `1062951` | 18 | 12,000, 40 | tuned; the trace of run 12 | 69.8 | 227 | 342 | 1.58 |
| 18 | `1062951` | 51 | 4,000, 40 | tuned; a follower not heard for 6 s. Before that, each second's p99 was 47-145 ms | 40.5 | 171 | 494 | 2.92 |

The patch of runs 6 to 8 let a file set the least gap between entries. Earlier runs are in [the entry before](many-machines.md).
