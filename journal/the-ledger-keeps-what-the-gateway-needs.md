# The ledger keeps what the gateway needs

An offer now has a private note, in which the ISO 20022 gateway keeps what it was told, and an offer without a date goes by a date code. So a gateway that has lost its state no longer guesses.

## The problem

A study counted 25 bugs in which the gateway or the feed rebuilt lost state by guessing. Three were open, and each entry ended by saying that the ledger would have to store something.

| bug | the missing fact | the guess |
| --- | --- | --- |
| [4464](bugs/4464-a-new-state-confirms-an-open-repo-as-a-trade.md) | the transaction type | It said `TRAD` |
| [3820](bugs/3820-an-instruction-that-precedes-an-undated-offer-does-not-match-it.md) | whether the bank meant "no date" | An instruction with the terms and the made-up date of an allegement meant that |
| [4470](bugs/4470-a-new-state-takes-another-date-for-a-repeat.md) | the date that such an instruction had | Any date that had come |

The second guess alone had needed five fixes (3029, 3420, 3421, 3432, 3620), two tables, a way to wind them back after a lost log, and a binary search for the day on which an allegement was made.

## The note

| option | verdict |
| --- | --- |
| Fields for ISO's type, trade date and common id in the API | The ledger would know ISO's codes, and each further field would be a change of format |
| A memo on the legs | The counterparty and the issuer would read it, and both offers would have to agree on it |
| A note that the node does not read, in the offer's row | Every change of the offer would copy it into the history, and old rows would need a frozen form |
| The same in a table of its own | Chosen. It is written once, and read with each status |

The note has the type, the trade date, the common id, the form of the quantity and a digest of the message. The digest makes the very same message a repeat, even if its date has become a holiday or its party's BIC has changed.
That replaced one more guess, which asked whether an offset "may have been" on a date.

**The node does not compare notes.** The first plan was that another note is `ID_CONFLICT`. But a bank may repeat an instruction in other words, naming its counterparty by name in place of BIC, and a later release may print the digest otherwise.
Both would be told that a standing instruction was rejected. So the first note stands, and the gateway compares the details itself.

In the log, a note is padded to 96 bytes and an offer without one carries as many zeros, so that sizes do not show who uses a gateway.

## No date

The study proposed ISO's `DtCd`, and asked that it be checked. In the 2022 schemas, sese.023, sese.025 and sese.028 allow one code there, `WISS`. It means "when issued", which would be false. Only semt.018 has others.
All four allow a proprietary code, so the gateway uses `ASAP`. The tests validate it against the schemas, in both directions.

To match an undated offer with one for today had been tried, and paired trades crosswise ([4206](bugs/4206-an-undated-trade-and-one-for-today-pair-crosswise-and-both-expire.md)).
The price of the code is that a bank whose system cannot send `DtCd` needs its counterparty to give a date. It then sees the near miss `DDAT`.

## What earlier releases left

- A gateway of format 5 made some ids from what only its state had ([3427](bugs/3427-a-new-state-repeats-the-last-releases-statements-under-new-ids.md), [4469](bugs/4469-a-new-state-repeats-what-format-5-sent-after-a-void-under-new-ids.md)).
  The node now stores where format 7 took over, and a new state begins there, with `GAPS`. The earlier objection was that an old gateway could run on after the upgrade, which it no longer can.
  The start of format 6 would not do for that reason. The cost is that a new state leaves out up to a week which it could have repeated rightly.
- A feed could not tell whether pruned time had an offer that an older feed passed over ([4466](bugs/4466-the-feed-records-no-gap-for-a-pruned-offer-that-never-settled.md)). It searched listings and trade ids for traces.
  It now records a gap for any such time. A party without offers may get a row that it did not need, and none lacks one.
- A stream that one twin refuses cannot know what the other has while that is down ([3032](bugs/3032-a-feed-skipped-history-that-the-other-twin-had.md)). Making every stream wait would hang a new gateway, or a statement of an old date.
  So only those wait who are about to give history up for good: the feed, and a gateway that has kept its state.

## What it cost

It deleted about 300 lines: `reports/undated.rs`, two tables and their methods, `may_stand_undated`, `opening`, and the feed's search. It added about 330, for the note in all layers, the start after an upgrade and the question to each twin.
Trades that are no offers are untouched. An offer is 97 bytes longer in the log, and each of its statuses costs one more read of the store. Neither was timed.
