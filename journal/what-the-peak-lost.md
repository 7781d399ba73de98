# What the peak lost since format 6

**Decision:** nothing changes, so `bench` with no options stays about 2 ms slower at the median. The cost is that of [syncing before telling](syncing-before-telling.md), and only a weaker promise would win it back.
Of three parts of a busy node that were timed alone, the decider's going from batch to batch is deleted, and the filters and the numbers of threads stay.

## The problem, and how we knew

The peak's median was [17 to 18 ms against 15.3](ten-minutes-and-a-lost-site.md#on-one-machine). We suspected the log's beat, fronts, hand-overs between threads and the one sending mediator.
But the entry on syncing had already measured its own cost at an eighth, and nobody had connected the two. Each of 150 nodes syncs a file up to 20 times a second, here on the sequencers' disk.

## The method

Runs on one machine differ by more than the gap. So [a patch](what-the-peak-lost.patch) has all nodes of one run change their behaviour together, by the wall clock, every 0.4 or 0.6 s, and the waits are sorted by slot.
The first row is that patch's imitation of the build. The load was the peak with four sequencers and 2 million contracts, on 32 cores, without link-time optimisation. Each cell has the medians of three runs, in ms. A slot's figure still depends on where in the swing it fell, by about 1 ms.

| a busy node | first trial | second trial |
| --- | --- | --- |
| **syncs every 50 ms, as built** | 19.8, 15.1, 18.5 | 15.1, 15.1, 17.9 |
| neither writes nor syncs, as in format 6 | 16.9, 13.5, 15.5 | 14.0, 14.3, 15.7 |
| counts as busy for 1 s, and syncs within 50 ms | 19.1, 15.1, 17.9 | |
| does that at the same instants as all others, so that a shared disk flushes once | 20.1, 15.4, 19.2 | |
| syncs 80 ms after the first change that it has told, which still keeps the promise | | 17.3, 14.1, 17.6 |
| does all as built, but for the call that syncs | | 15.7, 13.4, 17.3 |
| syncs every 250 ms | | 13.7, 13.4, 15.9 |

The file costs 0.8 to 3.0 ms, and so is the gap, as nearly as these runs can tell. Both the disk and the waking of its thread seem to have a part. The 99th percentiles were too noisy to compare.

**Syncing every 250 ms wins it back, and was not taken.** A node that lost power would then forget 0.3 s where [the limits](../docs/limits.md) say 0.1. Members do not share the sequencers' disk, so that would trade a real promise for a figure of one machine.

## The wrong guesses

- **That the syncs would be cheap if they came together.** They were not.
- **That quiet nodes' waiting for their syncs was the cost.** Never waiting gained nothing.
- **That slots of 0.8 s would do.** Eight of them beat with the swing's 20 s, so the very first trial gave some variants nearly twice the load of others. Allowing for that, it showed no gain from every mediator sending, or from calls that never rest.

## A busy node's parts, each alone

The counterparty had eight cores of its own, and 16,000 trades a second from 12 participants for 7 or 8 s. The first three runs in each cell were on a host that held processors back. The last three came after [9600](bugs/9600-a-delivery-was-given-funds-that-an-attempt-had-taken.md) and the deletion, in the opposite order.

| | the counterparty's CPU, µs a trade | p99, ms |
| --- | --- | --- |
| As built | 281, 258, 245; 265, 246, 282 | 247, 208, 89; 116, 128, 156 |
| The decider gives the core back after each batch | 278, 272, 261 | 157, 124, 160 |
| No filters | 296, 278, 256; 263, 270, 262 | 247, 157, 116; 165, 140, 137 |
| An opener for each 128 deliveries, 3 openers and 2 senders | 259, 278, 240; 244, 263, 265 | 138, 163, 116; 100, 143, 131 |
| An opener for each 96, and 5 openers | 290, 279, 245 | 228, 131, 110 |
| Two workers for the API | 279, 266, 281 | 162, 157, 145 |

No difference is outside the first row's spread. The decider's going on has now shown nothing [twice](waits-inside-a-busy-node.md#each-part-by-itself), so `0b948153` took it out. Its link still sends meanwhile, which was not timed alone.
Without filters the mean was 3% higher, and with fewer helpers 2% lower, so the earlier 7% did not come again. The goal of 145 µs is missed, and no profile was taken.

**One thing is open.** In 6 of the first 18 runs the slowest delivery took 1.0 to 1.8 s, and in three of them over 1% took more than a second. None of the last nine had one above 0.42 s, but their host was quieter too, so 9600 may not be why.
On the stage, large deliveries starve like that when a node has more to send than it may after one batch: a precedence begins only when funds run out, and not when sends do.
