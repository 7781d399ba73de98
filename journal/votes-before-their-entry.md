# Votes are previewed before their entry is due

**The leader stamps votes as they come, and previews them to the mediator that answers soonest, at every load. That saves a trade the wait for one entry. At the peak on one machine the gain is within the noise. It should be larger between sites and in a heavy log, where it has not been measured.**

## The problem

A vote waited for an entry before it was [previewed](early-verdicts.md), and its verdict then waited for the next. Entries are 1 ms apart at the peak, and 5 ms apart between sites or in a heavy log.
Previews also stopped at 30 MB a second, which between sites costs a whole round trip.

## The choices

| question | option | verdict |
| --- | --- | --- |
| when to preview | With each entry, and make entries more often | Argued. An entry costs three syncs and about eight messages |
| | **Keep the next entry open, and stamp votes into it every 0.25 ms** | Chosen. An entry's timestamps run on from its first, so it takes nothing more after 15 ms. No stored form changes |
| to whom | The mediator that its file places at the leader's site | Argued. It needs a setting, and misses a mediator that limps |
| | **The one whose early verdicts come soonest** | Chosen. The others are tried for a tenth of each second |

Entries also come up to 12 ms apart while the median member has a queue, since larger batches are cheaper just when processors are short.
In two pairs of disturbed runs under overload, one was better with that and one worse, so it rests on argument.

## Where the wait goes

At 4,000 trades a second with 150 participants, **the leader's loop is 78 to 99% busy** at the top of the swing. With 30 participants at 500 a second it made 9 writes and 7 reads a trade, and each replica synced about 400 times a second.
Its profile is flat, and BLAKE3 is the largest item, at 10%. So the loop's cost at the peak is its sockets and not its records.

These are single runs of 8 s on a machine of 32 cores whose host withheld about a fifth of the processor time that they asked for. The rows that it disturbed most have medians of 26 to 131 ms, and are left out. One of those was the design that we kept.

| design | p50, ms | p99, ms | sequencers' CPU a trade, ms | participants' |
| --- | --- | --- | --- | --- |
| previews with each entry | 18.8 | 40.8 | 0.75 | 2.18 |
| an open entry, and readers' connections always in the pool | 11.2 | 23.8 | 0.83 | 2.08 |
| the same, with entries 2 ms apart and turns 0.15 ms apart | 17.6 | 40.4 | 0.68 | 2.14 |
| the same, with entries 3.5 ms apart | 16.2 | 34.9 | 0.54 | 1.92 |

So cadence alone gives neither a third of the p99 nor half of the CPU: a sixth less CPU cost 5 ms of the median.

Two later rounds of 6 s, on a quiet machine of 32 cores, gave these.

| design | p50, ms | p99, ms | sequencers' CPU a trade, ms |
| --- | --- | --- | --- |
| previews with each entry | 14.6, 12.8 | 32.5, 29.9 | 0.69, 0.75 |
| **an open entry** | 11.6, 13.3 | 31.2, 30.6 | 0.74, 0.62 |
| the same, with participants' reading connections always in the pool | 11.1, 11.0 | 22.7, 28.5 | 0.81, 0.82 |

The last was a trial, and was not kept. It buys a shorter wait with more CPU, and the loop stays 96% busy. One hand-over for each turn, in place of one for each reader, is the next thing to try.

## The loop's own work

The index of tags now has entries of four bytes, and hashes a tag once less. The chain's hash is given whole blocks. Neither was timed by itself.
Checking and encoding records on the connections' threads, and counting windows for a bundle, were not built, so the aim of 8 µs a trade is not reached.
A connection's window is now 4 MiB and the log's 12 MiB, by arithmetic for sites 20 ms apart.
