# Offers that wait for a moment

**A trade by offers took the counterparty 450 µs, and the aim was 240. These changes take off a tenth or a little more, so the aim is missed.** They also take a quarter off [what it stores](what-a-trade-leaves.md#at-a-counterparty-in-format-8).
This continues [offers on helpers](offers-on-helpers.md).

## Where the time went

This is `perf` with call stacks at `2ad19f77`, with `bench --counterparty --counterparty-cash --settle-within-ms 3000 --offers --participants 12 --rate 4000` on eight cores. The node took 466 µs a trade. The rows overlap.

| share of the node | what | why |
| --- | --- | --- |
| 16% | reading rows, of which 9.5 finding and 4.3 decoding records | 94 look-ups for each trade |
| 13% | the scheduler, with its attempts | |
| 10% | calls | A waiting call was compared with its offer at each change |
| 8.5% | filing offers and advices | An alleged offer was in seven books |
| 7.2% | having offers follow their instructions | An attempt that bound an offer had it reviewed twice |
| about 7% | allegements of pairs, and the contenders that those make | The counterparty is short of each delivery until its receipt has settled |
| 2.9%, which is a sixth of the decider | scans of the contenders' chances | Each attempt at contested funds scanned every lane of its rank |
| 8% | merging layers, flushing and backups | |

A replay of 19,513 trades made 54 writes and 15 deletions for each. The least is about ten rows: the offer, its reference, its instruction, the id, the update, two contracts and three changes.
Nothing in that table is large, and the rest is flatter still. So halving it takes fewer steps and rows for a pair, and not cheaper ones.

## The changes

| change | commit | what it gains |
| --- | --- | --- |
| Marking an instruction in flight as bound no longer saves it again | `96203676` | one review and one write of a record for each trade |
| The first four alleged offers of an instrument and quantity share one row, in place of four to eight books | `a92d13dc` | three books of seven, or seven of eleven with all particulars |
| An own offer's change leaves out its terms | `a328b068` | 215 bytes |
| A node that has sent 32 attempts within a second alleges a pair only after 0.5 s, if nothing but the deliverer's release is missing | `fca8d810` | see below |
| Seven tables insert their new rows | `a49dd70b` | about 0.4 tombstones for each trade, by the replay's counts |
| A waiting call is compared with its offer once | `a8e55785` | under 1%, by the profile |
| A lane's chances are scanned only if it has a contender ahead | `67d43fe1` | The replay's rows are the same. Its gain was lost in the noise |

**Most were not timed by themselves.** A build took up to ten minutes, and the speed of the measuring cores varied by half from run to run. These are the counterparty's µs a trade, in alternate runs of that command:

| build | runs |
| --- | --- |
| `2ad19f77` | 515, 527, 516 |
| with the first three changes | 510, 499, 504 |
| and with every pair alleged after 0.5 s | 475, 462, 485 |

In the replay, the first three took flushes from 17.5, 18.9 and 14.6 µs to 10.2, 11.8 and 7.7, and the merging of files from 4.5, 5.3 and 4.0 to 2.2, 3.3 and 1.9.

The busy node's wait and [its later flush](what-a-trade-leaves.md#at-a-counterparty-in-format-8) were each switched off in one binary, at 2,800 trades a second. Smaller batches make each trade dearer there.

| | µs a trade | bytes of log a trade | the typical delivery's wait, ms |
| --- | --- | --- | --- |
| neither | 564, 498, 556 | 2,701, 2,507, 2,585 | 157, 526, 186 |
| the wait | **510, 432, 504** | 2,490, 2,453, 2,460 | 129, 270, 217 |
| both | 514, 433, 454 | 2,464, 2,457, 2,456 | 138, 267, 376 |

Across three sites, with the eight cores nearly full, the wait showed no gain in two pairs: 566 against 585 and 550 against 530, with longer waits in both. That is not explained.
The later flush gains room and no time. In six pairs of the usual mix the cash issuer took 142 to 187 µs without it, and 155 to 186 with it. It costs a busy node 10 to 40 MiB.

## What lost

| option | why not |
| --- | --- |
| Alleging every such pair after 0.5 s (`fd789101`) | Six tests of offers failed, and rightly. Somebody who makes two offers on a quiet ledger and then cancels one would have found them unmatched. A busy node already defers allegements, for up to 20 s |
| Filling the books of near misses after 0.5 s (argued) | The manual promises a near miss as soon as the other offer is shown. Searching the young ones instead would cost each answer to `MakeOffer` thousands of reads |
| One group for a quantity alone (argued) | It would spare one more book. But real quantities are round, so its groups would be full where the benchmark's are empty |
| No review of passing states (argued) | The stream promises the offer after each change, and being in flight is one |
| Waking a waiting call only at its offer's end (argued) | It must hear of the filing to learn of a conflict, which leaves under 1% |

**A wrong guess.** We took the repeated reads of one row, such as 13 of an offer's link, for a large cost. By the profile the time is in the first, which misses the cache.

## What stands in the way

A pair is an offer, a link, an instruction and its legs, a timer and a row in each of three indexes, and four or five envelopes each change several of them. The decider copies every such write. One row for a young pair would end that, but every reader of an offer or an instruction would need a second form.
