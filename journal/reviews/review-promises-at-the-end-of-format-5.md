# The promises, as format 5 is frozen

A checker who wrote none of the nodes' code brought [the list](../../checks/promises/PROMISES.md) up to date, and checked it after the last fix.
The new rules were written from the documents. Some source was read afterwards, to explain failures.

## The last check, at `013bb4be`

The cash issuer had twins in every run. The runs shared one machine of 32 cores with each other and with other work, at a load of 65 to 110. So they say nothing about speed.

| form | sequencers | seed | trades | result |
| --- | --- | --- | --- | --- |
| `wide` | 4 | 14951 | 18,768 | All 131 rules held across 70 episodes |
| `governance` | 4 | 14954 | 6,540 | All 105 rules held |
| `upgrade`, with a member and a twin down | 3, then 6 | 14953 | 7,613 | All 121 rules held |
| full size: 150 participants, 50 million contracts and 4,000 trades a second, on 16 cores, with 12 faults | 4 | 14952 | 439,307 | 55 rules held, and no canary leaked. E3 failed through the check, as below. The ledger was overloaded, and refused 23% |
| the same on 29 cores, with the check mended | 4 | 14956 | 360,905 | All 56 rules held across 10 faults, and no canary leaked. It refused 36%, beside builds and simulations on the same cores |
| beyond capacity: 30 participants on 12 cores, netting, dates, 11 faults, and 40,000 a second for 20 s | 4 | 14955 | 887,084 | All 56 rules held, and no canary leaked. 214,649 committed, and none was left undecided. Only 5% committed within a second |

The 19 reproductions from 950 to 977 held. So did 107 of the 108 scripts in `checks/breaches`, of which 307 had to be mended first.
**The script of [941](../bugs/941-expiry-is-said-on-a-starved-machine.md) did not hold**: 370 funded trades were told `EXPIRED`, beside 59,101 that were told of the overload.

The reproductions of 990, 991 and 993 passed. At twice capacity, 990 had a goodput of 61% of it, where a build from just before had 95%. That build had failed 991 on a busier machine:
of 7,415 ordinary trades, 349 committed within a second, and 2,406 never did. No cause was found, so F21 and F22 both count as broken.

The authors' last sweep of the simulator found [bugs 1530 to 1532](../bugs/1530-five-seeds-of-the-last-sweep.md), which these runs did not meet. The list counts them against B1, L5, L8, I5, G10 and F4, and those that are broken as B1 is.

## Runs on the way

| form | sequencers | seed | build | result |
| --- | --- | --- | --- | --- |
| `short`, `governance` | 4, 6 | 14902, 14906 | `6ccecffb` | All held |
| `upgrade`, `wide` | 3 and then 4, 4 | 14903, 14904 | `6ccecffb` | Both failed through the check, as below. All other rules held |
| a small replay | 4 | 14905 | `6ccecffb` | It found [bug 1490](../bugs/1490-a-replay-took-other-parties-for-a-breach.md), which is fixed |
| `upgrade`, `lost`, `harsh` | 3 and then 6, 3, 3 | 14907, 14909, 14910 | `b096a366` | All held |
| `large` | 5 | 14911 | `b096a366` | It failed through the check, as below |
| `extended wide`, `short`, `large` | 6, 4, 5 | 14915 to 14917 | `297ffebb` | All held |
| `short`, ten times, on one or two cores | 3 | 1 | a debug build of about that time | Eight held. The two that shared one core found **[bug 1491](../bugs/1491-starved-survivors-hear-no-witness.md), which is open** |

Two more wide runs, 14914 and 14920, were stopped before they were judged. Every episode had recovered until then.

At `6ccecffb`, the reproductions from 950 to 960 held three times running, and the simulator passed seeds 3007360026 and 58007410068. With four sequencers, 980 to 987 held but for 986. With three, 980 to 984 and 986 halted.
The script of 326 broke once there, at a load of over 200, with 268 of 300 payments committed. It held in all three later runs, which had more cores.

The scenarios ran at `b096a366` or just after it. All held but two. `another-version-is-put-right` needs a build of format 3, which was not at hand, and the machine was too slow to set `many-expire-together` up. That one held at `013bb4be`.

## What nothing had drawn

- **The features together (I55 to I58, D7).** Netting had been checked only with instructions, and only by its authors. Rings of offers now have dates, priorities and parts, and holds, deadlines and cancellations race their batches.
- **Secrets outside the books (D5, I54).** References, and the memos of netted legs, are now searched for on every disk and in every node's memory.
- **Competing offers, old revisions and the order within a priority (D6, I46, I44).**
- **The gateway (D20 to D25).** Its rules were read against the manual, and now also judge camt.054, `REFE` and a cancellation that races the settlement. A scenario covers HTTPS, parts and statements.
- **Scenarios** for the calendar, holds across a lost log, a pruned history's last page, the feed of all parties, the Java client, a silent agent, a moved opening and an unquoted amount.

A hostile agent (I60) takes a modified node, and S25 a later release, so neither was checked. Offers and gateways were not drawn at full size.

## What was wrong with the check itself

| what | the fault | the change |
| --- | --- | --- |
| Q2 | Calls that waited for each other were slower than the quota, so none was refused | The burst is still tried in turn, and further calls go side by side. A stretch runs from its earliest start to its latest answer |
| F2, F3 and F10 | Two episodes wanted a halt with one of four or five down and another restarted. The quorum rule promises that they go on | They strike a majority, as they do of three. The large run also wants the single restart to succeed |
| M3 | An earlier episode had left `LOG_DAMAGED` raised, as the runbook says that it stays | That episode deletes the files that were set aside |
| D6 and J1 | The new clients made offers at a node of format 4 | They wait for its new build |
| I57 | The new clients gave a `min_partial` above the quantity | They do not |
| `short` | It repeated for ever an offer that had rightly expired on its way | That is an answer, and the loop has an end |
| E3 | An attached run sent each wrong time once, and an overloaded node said `OVERLOADED` first | It repeats such a call, and still wants `INVALID_TIME` |
| scripts 307, 318 and 404 | A proxy was dialled too early, a store was too small, and a link did not offer format 5 | Only their set-up changed |

Second readers found the first four rows, 318 and 404 as strict as before. The changes for I57, `short`, E3 and 307 have had no second reader.

## The manual and the list

The shortened manual was compared with that of `6ccecffb`, for the guarantees, the limits, security, the protocol, recovery, governance, quotas, upgrades and most of the integrators' pages.
It had thirteen places where a promise or a limit was lost or misstated, and all are restored. One of them dated the wait before a partial settlement from the shortage.

Known issues had broken I5, D3, G16 and N1, of which the list called three held. Their fixes have landed since. F10 now counts as broken by a documented limit.
[The list](../../checks/promises/PROMISES.md#promises-that-have-changed) has six more rows of promises that have changed.

A second reader read the last changes to `attached.py`, `offers.py` and script 307. The first and the last change only the set-up. The second records a final answer, where it had retried for ever.
[Bug 1533](../bugs/1530-five-seeds-of-the-last-sweep.md) came up after the verdicts had been counted.
