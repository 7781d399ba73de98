# Waits inside a busy node

**Decision:** the decider goes from batch to batch while the link sends beside it, a busy stream of calls rests only until it has 32, and a client can read its updates from both twins at once.
The decider's going on [gained nothing](what-the-peak-lost.md#a-busy-nodes-parts-each-alone), and has been taken out again.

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

## Each part by itself

A later trial switched parts off in one binary, from shortly before `649884c7`. The bench was the same, with four sequencers and 9 seconds, and each counterparty's node was pinned to 8 cores of its own once the clock had started.
The first of the three runs in the first row was the first on its machine, and is dearer in every thread.

| 14,000/s | p50, ms | p99 | the counterparty's CPU, µs a trade |
| --- | --- | --- | --- |
| As built | 55, 48, 45 | 247, 161, 106 | 288, 263, 255 |
| The decider gives the core back after each batch, and the link writes only then | 47, 46, 48 | 127, 81, 140 | 270, 268, 266 |
| No filters | 47, 46, 47 | 90, not recorded, 71 | 268, 270, 269 |
| Fewer threads: an opener for each 128 deliveries, 3 openers, 2 senders, 2 API workers | 50, 48, 49 | 128, 107, 112 | 263, 245, 246 |

- **Neither the decider's going on nor the filters show a gain here.** The tail is no worse without them, and may be better. So the gain in the first table probably comes from the shorter rest of the calls, or appears only when batches are long. Neither was tried by itself. If a longer trial agrees, take both out.
- **Fewer threads save about 7%** and add about 2 ms to the median. The constants are unchanged, since nobody has tried the lower ones near the node's limit.
- **A batch hardly waits inside the node.** As built it is queued for 0.3 to 0.6 ms on average, decided in 1.7 to 1.9, and booked in 1.3 to 1.6. In 99% of batches the three stages are under 5, 5 to 10, and 10 ms. These are the histograms `batch_*_seconds`. They count batches, not trades, and leave out the API and the client.
- **With `--offers`, at 8,000/s,** the node takes 548, 509 and 555 µs a trade, of which helpers have 274 to 305, the API's workers 64 to 68, the core's thread 57 and the decider 52 to 61.

For hedging, the twins took turns to be squeezed onto one core for 300 ms of each second:

| 8,000/s, `--replicas 2` | p50, ms | p99 | the driver's CPU, µs a trade |
| --- | --- | --- | --- |
| Following one twin | 37, 36, 38 | 223, 215, 249 | 140, 133, 140 |
| Following both | 39, 33, 37 | 185, 160, 140 | 155, 134, 148 |

How fast a backlog drains after a hiccup was not measured.
