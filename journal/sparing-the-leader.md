# Sparing the leader

> This decision has been partly replaced by [one loop for a sequencer](one-loop-for-a-sequencer.md).

[The last entry](what-machines-uncovered.md) ended with the leader's packets as the ceiling: 20,000 trades a second collapsed, and 1,000 participants fell
behind. The runs are numbered as in [docs/performance-machines.md](runs-on-separate-machines.md#every-run).

## Comparing on machines that drift

One machine's speed changed by more within a minute than any design changed the result. So `0f15a78` and `1ca0cc2` let a file switch between designs while a run went on. With a design
for each 20 s (run 19), the same one gave a median of 38 ms and later of 80, and told us only about packets. With 5 s each, in rotation, differences of a tenth showed. `82a62fc` took the switches out.

| design | measured | |
| --- | --- | --- |
| **a follower commits what it and the leader have both synced** | p50 from 35.5 to 31.1 ms, and from 36.7 to 32.7 with relays (run 22) | kept |
| **CUBIC on our own sockets**, where BBR was the default | at 12,000/s, p99 near the top of the swing from 194 and 220 ms to 161 and 176 (run 21) | kept |
| **members send through their own site's replica** (`c8de610`) | packets into the leader from 38,000 a second to 19,000, and that p99 to 164 and 149 (run 21). But at the peak, p99 from 58 ms to 70 (run 23) | kept, for those who ask (`5a5fa09`) |
| the same, passing each vote on at once | 64 ms in run 23, but it spared the leader less than half as many packets (run 19) | dropped |
| a follower uploads the archive | 171 and 167 ms, against 164 and 149 (run 21) | dropped |
| a reader acknowledges only every fourth packet | the count of packets hardly moved, and we did not find out why | dropped |
| entries spaced evenly over a round | p50 30.6 against 31.1 ms, and 33.0 against 32.7 | dropped |
| segments of 1 or 2 MiB, for shorter bursts | better in run 22, and worse in run 23 | dropped |

Ordering only hashes was not built: after these, the cash issuer's thread gives out before the leader's bytes do. Nor were fewer reports from idle members, which would eat the margin by which a pause is noticed.

## The relay

Sending it with Raft's own messages would have needed no new connection, but those may be lost or overtaken, and a flood from members would have shared their queue. So a follower
has one more TCP connection to the leader, and is only a pipe: the leader's core sees ordinary connections, under the same bounds. When the leader stops, a relayed member would next try
the following replica, which may be that very leader. So after 200 ms without a commit the follower calls its members back to wait with it.

**A wrong guess.** I built it for all members that have a site. With 150 it is a hop too many on slow machines, and about even on fast ones (runs 43 and 44), and failing over takes longer (run 30).
With 1,000 it takes the median from 34 ms to 21. And 1,000 now keep up *without* it, on faster machines than before, so I cannot say how much of that gain is ours.

## The shortcut

We had left it out because it touches the restart rule. It does, in one place: a follower must forget the leader's word when the leader starts again, or it could commit an entry that the leader's floor
does not cover. The model now has the shortcut, but its followers sync at once, so that case has a unit test instead. The larger trap was elsewhere. A reader can now be *ahead* of the leader, which would tell it of
an earlier head, and it would stop with `LOG_FORKED`. So a head covers all that the leader has synced. With that line taken out, the simulator fails on both counts.

## A test that had been lucky

The shortcut made `a_sender_that_ignores_its_pace_starves_nobody` fail. Over 20 seeds it failed on 5. A flooder that ignores its pace drove that pace down to its least, 24 a second,
and the busiest honest sender had 23. `fc2270c` stops lowering a pace that would already have cut the flow to a quarter. The test is as it was, and no seed of the 20 turns a trade away.

## The network falls silent

On the second set of machines the median was 18 ms, and yet p99 was 482 (run 24). I suspected CUBIC's bursts, and then our other ledgers beside it. But datagrams sent every 10 ms showed the same silences, of
0.1 to 1.5 s, between ever different machines, and went on showing them with this ledger idle. They touched 9% of the seconds of run 25, whose p99 was 106 ms. A third set had a third as many, and gave 35 ms (run 26).

A member could ride out some by reading from two replicas and sending by two ways, at twice the packets. That would not help between a client and its node. It is not built.

## What else went wrong

Five of 155 new machines could not be given their files, which cost a quarter of an hour and made the runs with 1,000 participants short. On one machine, every attempt shared it with compilers and other clusters.
