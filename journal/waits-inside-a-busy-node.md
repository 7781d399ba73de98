# Waits inside a busy node

**Decision:** the decider goes from batch to batch while the link sends beside it, a busy stream of calls rests only until it has 32, and a client can read its updates from both twins at once.

## The problem, and how we knew

[On separate machines](where-the-time-goes.md) the median doubled between 4,000 and 12,000 trades a second, although no thread was full. A trade passes through the counterparty's node five times.
Reading that way showed where it waited, with T for the time of one batch:

| step | it waited for | now |
| --- | --- | --- |
| The call leaves its client | up to 12 ms. A stream rested for a fifth of an answer's time, and across sites every answer is slow | until 32 calls have gathered, if that is sooner |
| The node sends its notice | the end of the batch that was being decided, up to T. The link wrote once for each batch | 1 to 2 ms |
| It reads a notice, the request or the verdict | the rest of one batch, two hand-overs between threads, and its own batch | the same without the hand-overs |
| It sends the attempt | a whole further batch, since helpers assemble it just after the link has written | 1 to 2 ms |
| The update reaches the client | the bookkeeper, and whichever twin the client follows | the bookkeeper of the quicker twin |

The least is the time of one trade's own work, under 0.2 ms. The log's beat makes batches of 5 ms, so T cannot fall much below 2 ms at these rates.

## The options

| option | outcome |
| --- | --- |
| The link writes whenever anything is sent | Not built. Helpers finish an attempt every 20 µs, and each would be a write |
| **It writes after each batch, and once a millisecond in between** | Built. It stops once a batch has taken 50 ms, and samples its lateness only after batches, so a core that is held up still falls silent or is found to limp |
| Open the next batch's envelopes while this one is decided | Not built. It would part the opening of an envelope from its draft, and so add a wake-up and a cold start to each, on a machine whose limit is its CPU |
| A client rests by how far answers are slower than their least | Not built. It would help quiet members across sites too, but needs a second estimate, and costs the nodes that are short of processors |
| A client leaves a slow twin sooner | It already does so within about 150 ms, and must then open its stream again. Stalls are shorter than that |
| **It follows both twins** | Built as `follow_all_hedged`. Calls still go to one twin |

**Hedging has one trap.** A node checks only its own stream's offset against abandoned histories. If one twin had shown a history that is then given up, the other's stream would go on, and the client would never be told to undo it.
So each batch says where the log was last resumed, and the client opens both streams again, from what it has handed on, when that rises.

## What it gained

`4f7fdeff` and `abe8bec0` (as they were before a rebase) took turns on 32 quiet cores, three runs each, in the profile `quick`, with
`bench --counterparty --counterparty-cash --settle-within-ms 3000 --participants 12 --contracts 100000 --seconds 10`. The host held the first pair back for over 70 s in all. The later build also has [the filters](filters-for-staged-layers.md).

| | before | after |
| --- | --- | --- |
| 11,000/s, four sequencers: p50, ms | 108, 70, 67 | 62, 51, 60 |
| p99 | 340, 135, 143 | 156, 103, 157 |
| the counterparty's CPU, µs a trade | 387, 359, 351 | 386, 351, 373 |
| 8,000/s, `--sequencers 6 --sites 3 --replicas 2`: p50 | 260, 210, 215 | 261, 197, 188 |
| p99 | 435, 336, 356 | 451, 329, 321 |
| both twins' CPU | 689, 571, 607 | 724, 593, 576 |
