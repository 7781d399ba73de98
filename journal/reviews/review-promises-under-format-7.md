# The promises under format 7

A checker that wrote none of the nodes' code, and is a model, recorded what clients sent and got back while nodes failed under load, and judged that record by the documents of format 7.
Nothing that was confirmed was lost, split or spent twice. Two answers were wrong, and two lesser promises were broken. Source was read only to explain a breach.

## What ran

All runs were of a debug build of `91e6b289`, two at a time on four cores of a busy machine, so they say nothing about speed. Each had two mediators, an object server and five members, four of them with twins.
For 200 s, clients drew trades under mandates, lots, instructions, offers with parts, rings, dates, holds, priorities and statements over JSON, at either twin, while governance suspended, rotated keys and moved days.
Nodes were killed, stopped, paused, starved, cut off, slowed, or given empty, old or damaged disks. At the end all were funded, and every replica was read whole, wiped, restored and read again.

| seed | sequencers | shape | calls | commits | faults |
| --- | --- | --- | --- | --- | --- |
| 11 | 4 | 40 deals and reads a second | 37,709 | 2,787 | 25 |
| 12 | 6 | no high priority, which sharpens the rule on idle trades | 44,571 | 2,580 | 22 |
| 13 | 4 | 40 s of history | 38,380 | 2,832 | 23 |
| 14 | 6 | 60 a second | 44,424 | 3,280 | 19 |

A run of 60 s on an earlier build of format 7 shook the checker down. The seed does not fix the timing. The load and its checker are not those of `checks/promises`, and are not kept here.

## What the check gained for format 7

- Amendments carry a `change_id` and `as_of` or `if_revision`, and copies come up to 20 s late. Some 1,700 tries were releases or grants that named a stale offset or revision, or none.
- Cancellations go before their subject, or race it. Some 700 tries were answered as unknown.
- Times are dates, spans or offsets. Days last 20 s, and their opening, cut-off and close move.
- Grants `renew` now and then, and each listing's `used` is held to the books.
- A coordination with an expiry need not wait, and `PENDING` must mean that the log has it.
- A payment must leave what all of higher rank need. Offers have notes. Closed days' statements are read again after the calendar is emptied, and after the wipe.

## Verdicts

| rule | promises | verdict |
| --- | --- | --- |
| Trades are whole, as sent, and final. Books add up | B1, B2, B4, C1 to C7, C12, C16, I1, I12, P1 | held |
| Every stream has one history, also after a restore. Reads are as of their offset, and no node goes back | B3, U2, U3, R1 to R5, R11, I13, D4 | held |
| Outcomes, states and obstacles are true. `PENDING` is in the log | U1, E9, E10, I3, I6, I14, I27, N32 | held |
| Dates, hours, holds and deadlines are kept. Dates follow their days, and offsets stay | I4, I40, I41, N48, N63, N196 | held |
| A change counts once, and passes none that its caller had not seen | I46, N49, N194 | held |
| Mandates bound trades, and only `renew`, a revocation or a lapse restarts a count | A1, A4, A8, A9, N76 | held |
| Offers add up, keep their notes, and are netted only if they allow it | D1, D7, I56, N197 | held |
| Funds go by rank | I43, N52, N54 | held, in only 159 payments that had a higher claim beside them |
| All that can settle does, and nothing that is ready lies idle | I5, I42, I52 | held |
| Suspensions stop just their trades. Receipts verify. Every node comes back by itself | G5, V1, V2, F4, F18, F20 | held |
| A statement has every movement, and a closed day's never changes | R12, N198 | held |
| A cancellation that is told "unknown" has closed the id | N195, I11, E1 | **broken** in 15 deals, by bug 7100 |
| A span counts from the first call | N30 | **broken** for offers, by [bug 7000](../bugs/7000-an-offers-span-counted-from-the-nodes-offset.md) |
| When one side's time is over, the others' instructions expire | I31 | **broken** once |
| A calendar that gives a close in the past is refused | N47 | **broken** once |

- **7100.** A coordinator that was no side cancelled a coordination whose request had gone out at once. It was told `UNKNOWN_INSTRUCTION`, which says that the id is closed, although 12 of those trades committed. That needs no fault.
  If the cancellation overtakes such a request, nothing moves, but `Coordinate` is told of an abort with `INSTRUCTION_MISMATCH`, and not `CANCELLED`. The first, short run met that.
- **I31.** A side expired. The coordinator was a side too, had no leg with it, and had not coordinated, since its own call came too late. Its instruction stayed open. This check saw the like under format 6. It is not fixed.
- **N47.** `set-calendar` waited out a restart of all nodes, by when the day that it shortened had closed. It succeeded, and that day rightly stayed as it was. It is not fixed.

Each of the 29 rules caught a forgery of the record of seed 14. With seed 13, the rules on ranks and on idle trades have no cases, and two other forgeries missed their mark and were mended.

## Where the checker was wrong

These rules were changed after a first reading of a record.

| it demanded | but |
| --- | --- |
| that an offer's instruction has no revision beyond its own amendments | it is changed through its offer |
| that a statement closes at the day's close | it closes 1 µs before, and the close belongs to the next day |
| that a deadline with a date is that date's close | a coordinator that is a side has the earlier of its two times |
| that every side hears when the coordinator's instruction expires | format 7 tells only its counterparties and `sides`, if it has not coordinated. That narrows I31, and two deals met it |
| that an `as_of` from a refused `Instruct` is fresh | the party's coordination was made after it |
| that every pending coordination is listed | one whose sides are there is a request in the log |

## Not covered

`resume-log` and its freeze, the upgrade, sealed trades, gRPC, the libraries, the gateway, the feed, the console, canaries, hostile members, losses of power, snapshots of memory, dropped days and holidays,
allegements beyond their allowance, and more than about 60 deals a second outside bursts. The rule on ranks leaves out trades with a date, net funding or an amended priority, and payments that allow netting.

## Repeated after the last fixes

| commit | seeds (sequencers) | seconds of faults each | calls | faults | result |
| --- | --- | --- | --- | --- | --- |
| `8b5545b9` | 21 (4), 22 (6) | 100 | 42,182 | 35 | All 29 rules held |
| `bfaf7e4c` | 31 (4), 32 (6) | 150 | 55,979 | 37 | All held. With seed 32 one forgery was missed, for a cause that was not traced |
| `675e7b18` | 41 (4), 42 (6) | 75 | 37,913 | 26 | All held, and every forgery was caught |

A second reading found the test of bug 6800 stricter than before, and the script of 2304 weaker: it now gives `sides`, and its first case still fails.
