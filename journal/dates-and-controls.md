# Dates, holds and priorities are enforced by the party's own vote

**The problem.** A trade for tomorrow settled at once, and a seven-day repo closed after 18 ms with all of its interest. Nothing could be held, a deadline could not be changed,
and three small payments took the cash that was meant for a margin call. The fix had to hold against a hostile coordinator, and to cost nothing to an instruction that uses none of it.

**What was built,** at `39f3b716` and `a5481c92`. [The manual](../docs/integrate/dates.md) has the rules, and [another entry](trades-that-fall-due-together.md) the pacing.

## The choices

| question | option | verdict |
| --- | --- | --- |
| who enforces a date | Put it into the parcel, so that every confirmer checks it (argued). | Every trade would carry the bytes, and a side that only receives has no parcel. |
| | Hold the release back (argued). | That is not enough for the same reason. A coordinator needs no release from a receiver, and a hold may come after one. |
| | The party's node votes `POSTPONED`, and also holds the release back (built). | Chosen. Nothing commits without that vote. |
| where the controls are stored | A table of their own (argued). | Every assessment of every instruction would pay for a read that finds nothing. |
| | A new form of the record (argued). | Records are never pruned, so all would need converting. |
| | A last field that is written only if it is set (built). | Chosen. A plain record has the bytes of format 4, and the recorded logs of both formats gave the same digests as before. The price is that the field must stay last. |
| how a high priority keeps its funds | Only stop the waitlist behind it (the plan). | A new instruction that the balance covers never joins a waitlist, so the small payments would still have gone first. |
| | Scan the high ones ahead at each vote (argued). | The scan has no bound, and crosses the tombstones of all that have settled. |
| | Keep their sum for each account, which lower ones must leave (built). | Chosen. It is one read, and none on a node that has never had a high priority. Among high ones the order is the scheduler's, and no vote enforces it. Nor does one enforce normal over low, since a normal one whose counterparty is short would then block for good. |
| how a date comes | A timer in the core for each instruction (argued). | It would push a change into the stream. But 200,000 timers would rewrite 800,000 records on the voting threads at the very moment when those are needed. |
| | Sort each waitlist by date, and wake the list (built). | Chosen. Nothing is written or sent until an instruction has its turn. The stream is therefore silent when a date comes, and `failing` is worked out when it is asked for. |
| passing over what cannot be paid | Start again from the oldest at each credit (argued). | A busy account would scan all of its large entries thousands of times a second. |
| | Remember each entry that needed less than all before it (built). | Chosen. A credit goes back only to the first that it may cover. There are about ln *n* such marks, and at most 32 are kept. One search passes over at most 256 entries. |
| how an amendment reaches the others | Always in its own submission (argued). | A counterparty without room could then block a hold. |
| | Always afterwards, as a follow-up (argued). | An extension could be confirmed, and the counterparty still expire at the old time. |
| | An extension takes its allegement along, and the rest follow (built). | Chosen. Only what takes consent back uses the urgent lane. |
| how a twin knows that its answer is fresh | A read barrier before each call (argued). | A barrier is ordinary work, so a member over its quota could not confirm a hold. |
| | The amendment carries the barrier's nonce (built). | Chosen. A separate barrier goes out only if there seems to be nothing to change. |

## Traps that were met

- A contribution that lapses tells the coordinator that its side's time is over. After an extension that is false, and a side that can no longer pay makes no new release. The revised allegement now decides.
- A coordinator keeps a contribution only until its own deadline, so its extension must extend those too.
- An allegement that asks for an answer gets one. If a revised one could ask again, a hostile member could use up another's quota, so a question is answered once.
- A twin that had not given a turn itself saw the funds as free, and offered them to the next in order. It now counts a release that it reads as a turn of its own.
- A calendar in seconds lies wholly in 1970, and would close the ledger for good. An object without `days` would open it at all hours. Both are refused.

## What the checks found

The simulator's seeds from 72,000,000,000 found one bug, in 14 of the first 1,000: [an amendment said that it had not gone out](bugs/1200-amendment-denies-its-send.md).
The short form of the outside check held I40 to I43 on 654 cases through 19 episodes of faults.

## Amendments that cross

A call lifts a hold at most once. If another call has put it on again meanwhile, the answer shows that. A call that two other amendments overtake may get `ID_CONFLICT`. A coordinator can amend its coordination too. The sides are not told, unless it is one of them.
