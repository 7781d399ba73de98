# Members' sockets leave the sequencer's loop

**One thread reads all members and hands the loop bundles, and one or two write to readers. At 16,000 trades a second the p99 fell from 511 to 146 ms, and at the peak from 31 to about 23.
At the peak it costs 4% more CPU in all. The targets of 11 ms and 1.35 ms of CPU are not met.** It was built at `34ad3896`.

## The problem

At the peak the leader's loop was 85% busy on average, and full at the top of the swing. A trade passes it about eight times, so the median followed the swing from 8 to 18 ms on a machine that was 60% idle.
In a profile, the kernel had a third of the loop's time, and nothing of our own had over 1.5%. With large batches, the tags took 6% and the chain's hash 3%.
The old pool moved a connection's task, but its socket stayed with the loop's `epoll`, so the loop still woke a worker for every read.

| stage | µs a trade at the peak, before and after | at 16,000 a second | roofline at large batches, estimated |
| --- | --- | --- | --- |
| the leader's loop | 214, 163 | 38, 34 | 2 |
| its other threads, without the disk's | 108, 197 | 50, 66 | 6 |
| each follower's loop | 124, 78 | 17, 23 | 1 |
| its other threads | 5, 84 | 51, 31 | 4 |

A loop that has time to spare takes more turns, so these do not show its cost when it is full. **The aim of under 15 µs at 30,000 instructed trades a second is not shown.**

## What was tried

All are single runs of 10 s, which is the upper half of a swing, on a quiet machine of 32 cores, with builds of the profile `quick`. Entries were 0.9 ms apart unless a row says otherwise.

| intake threads | delivery threads | µs between bundles | p50, ms | p99, ms | sequencers' CPU a trade, ms | all CPU |
| --- | --- | --- | --- | --- | --- | --- |
| none, as before | none | | 13.4 | 31.2 | 0.73 | 2.88 |
| 2 | 3 | 100 | 9.8 | 22.4 | 0.97 | 3.17 |
| 2 | 3 | 250, while the host withheld 6% of the time | 15.4 | 55.3 | 0.89 | 3.06 |
| 2 | 3 | 250, with entries 0.45 ms apart | 10.7 | 23.1 | 1.05 | 3.26 |
| 2 | 3 | 500 | 10.9 | 25.0 | 0.93 | 3.17 |
| **1** | **2** | **250** | 10.5 | 23.7 | 0.86 | 2.99 |
| 1 | 1 | 400 | 10.9 | 23.6 | 0.80 | 2.94 |
| 1 | 3 | 500, with entries 1.9 ms apart | 12.8 | 25.1 | 0.76 | 2.83 |

These had two intake threads and three for delivery. The design that we kept was not timed on them.

| workload | before: p50, p99, CPU | with the threads | and with gaps only from 24 MB a second |
| --- | --- | --- | --- |
| instructed, at the peak | 26.9, 78.2, 3.47 | 23.2, 40.7, 3.89 | 15.4, 33.0, 3.98 |
| 16,000 a second | 93, 511, 1.25 | 64, 146, 1.19 | |

So the gaps now begin at 24 MB a second, and grow with the cube of the flow, which makes them as long as before at 52. Between sites, bundles are 1 ms apart, since entries are 5 ms apart there. Those two are argued, and not timed.

## Wrong guesses, and what is left

- I expected sleeping between bundles to save more CPU than the new threads' wake-ups cost. It does only at high load.
- I expected a short cadence to halve the wait. The median stays at 8 ms even at the bottom of the swing, whatever the cadence. A trade wakes some twenty threads in a row, and that is probably the floor.
- Ordering, encoding an entry, hashing it and slicing stay on the loop. Each had only a few per cent of the profile.
- The windows were checked by arithmetic and left. At 130 MB a second and 30 ms for a commit, 5 MiB of the log's 12 are in flight. A counterparty's own 4 MiB last it to about 25,000 trades a second from another site.
- No message to members was cut here. Statuses are about 0.45 a trade at the peak, by their intervals.
