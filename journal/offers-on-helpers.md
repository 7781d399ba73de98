# Offers are filed, paired and reviewed on helpers

**The problem.** A counterparty should settle 10,000 trades a second by offers, and nobody had measured that. `bench --offers` now does. Its decider took twice as long as for instructed trades, 173 µs against 86. That is rough: the runs were at 3,000 and 4,000 a second, both overloaded, and the host slowed them about twofold.

**Where it went.** One recording of 11,924 trades was replayed through the counterparty's core, in batches of 128. The decider took 145 to 150 µs for each, on that slow machine.

| share of the decider | what | why no helper did it |
| --- | --- | --- |
| 31% | filing an offer or an advice, pairing, and filing the pair's instruction | no [speculation](speculation-in-the-participant.md) was tried on these notices |
| 25% | having each offer follow its instruction, after every delivery | it came after the adopted work |
| 8% | judging attempts again | drafts were void, or had scanned the contenders |
| 14% | commits | the [bookkeeper](the-bookkeeper.md) has taken most of that since |
| 22% | adopting, reserving, timers and the rest | |

**The roofline.** Of all that, the serial part is only what two different offers share. That is a party's two counts, a member's allowance, and the funds: a few additions, under 1 µs.
The rest concerns one pair. With today's drafts, the floor is the copying of their rows, which is about 35 for a pair where an instructed trade has about 12 (estimated from the code).

## The design

Helpers run the same rules on drafts, as they do for instructions. Three rows would have made every draft conflict with the one before it.

| shared row | how a helper does without it |
| --- | --- |
| the count of a party's changes | It encodes each change, and the core gives it its place when it adopts the work |
| a member's allowance | It supposes that there is room, and lists what it used. The core runs that list through the same function first, and does the work itself if there was none |
| the count of a party's offers | The number is in the keys of the offer's rows, so it must be known beforehand. It is foreseen from the envelopes before it in the batch, and checked |

Whether an advice took a number used to depend on which offer of a pair came first. In format 7 one that matches at once takes a number too, so the envelopes alone decide. A party sees the same gaps as when an alleged offer is withdrawn.

After a request or a verdict, the core reserves or moves funds before the offers follow. So that review is a second draft, laid over the first, and adopted only if the same instructions have changed. No rule runs in another order than before.

**The gain has not been measured.** Every figure here is from before the change, so 10,000 a second is unproven.

## Options that lost (argued)

| option | why not |
| --- | --- |
| The offset as an offer's number | It needs no foresight. But the API promises numbers that count from 1, and listings count down through them |
| The offset as its key, and a table of numbers | One more row for ever, and the renumbering after format 5 and the rewinding of a store would each need a rule for it |
| Reviewing offers inside the first draft | An offer would follow its instruction before the funds had moved, which changes what a remainder sees |
| Young offers, in one row | It would also save the helpers' time, above all the seven books of an offer that is alleged for a few milliseconds. But every read of an offer would need a second form. It is the next step if the node as a whole is the limit |

## A count of what is left

A replay of 708 trades at `c3f41562` took 1,018 thousand instructions for each at the counterparty, where an instructed trade took 670. The profile is flat.

| thousands | what | what became of it |
| --- | --- | --- |
| 80 | on the decider, judging attempts again and reviewing their offers, since their drafts had read the contenders | Helpers now leave those rows to the core |
| 146 | 5.5 reviews of an offer | One that has just followed its instruction gets none |
| 53 | filing an alleged offer in seven books, and taking it out a moment later | Left. Six serve only to show near misses, and could be filled after half a second |
| 39 | working out the trade's id, eleven times | It no longer formats |
| 29 | filing a receiver's coordination after its instruction | They are filed together, and assessed once |
| 25 | decoding the offer twice for each attempt | It is decoded once |

The changes in the second and the last two rows were not measured afterwards.
