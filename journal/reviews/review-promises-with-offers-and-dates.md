# The promises, with offers and dates

Offers, dates and controls, compact messages, the directory by the row, the stream of all parties, admission levels and the quorum rule went in side by side.
Somebody who wrote none of them brought [the list](../../checks/promises/PROMISES.md) up to date, and drew them together under faults.
The new rules were written from the documents. The source of `statement` and of `--owner` was read afterwards, to explain two failures.

## The runs

All had four cores of a very busy machine, twins at the cash issuer, and their disks in memory.

| form | sequencers | seed | build | trades | result |
| --- | --- | --- | --- | --- | --- |
| `governance` | 3 | 12701 | debug, `e53fc256` | 5,028 | All 83 rules held. The new ones did not exist yet |
| `wide`, only the episodes of `quorums.py` | 4 | 12702 | debug, `e53fc256` | 705 | R12 failed once, as below. Nothing else did |
| `upgrade` | 3, then 6 | 12703 | quick, `b9abfcad` | 10,687 | **V2 broken**, by [bug 1270](../bugs/1270-an-old-verifier-refuses-new-keys.md). R12, F4, S22 and S24 failed through the check, as below |
| `upgrade`, with the mended episode and few of the later ones | 3, then 6 | 12703 | quick, `0d4bf678` | 2,396 | **V2 broken** again. R12 held once the record was judged by the mended rule. 13 rules were left untested, and the rest held |
| `short` | 3 | 12704 | quick, `0d4bf678` | 1,939 | All 80 rules held |

No whole `wide` run was made, and no `extended`, `lost`, `large` or `harsh` one. Nor were the scenarios, the scripts, or a run at full size or beyond capacity.
So admission levels were met only as far as faults cause overload.

## What nothing had drawn

- **The quorum rule (F20).** No episode restarted a sequencer while as many were gone as may be. Now the others restart in turn, on whole, empty and old disks.
- **The stream of all parties (R11), statements (R12), files of names (G15) and imports (G16).** The short form leaves these out.
- **Atomicity outside the books (C16).** Offers and dated instructions have parties of their own, so C1 never compared their senders, receivers and issuers.

## What was weak in the authors' checks

- The promises of offers took the ids T1 to T4, which those of a replay have. They are now D1 to D4.
- An offer that was cancelled and then settled passed every rule, since the race may end either way. So did a date that the node had dropped, since the rule went by the node's own. D2 now judges both.
- An upgrade run had no calendar, so I41 would have called every dated trade a breach. It now gets one after the upgrade.
- An attached run has no clients for I40 to I43, and would have ended with those untested. It now names them as left out.
- Still weak: nothing searches other nodes for references (D5), no offer competes for a match at another price or expires (D6), and I43 has only two priorities at a time (I44).

## What was wrong with the check itself

Both were replaced after they had failed, and need a second reader.

- **R12** wanted each fail to have the legs of the aborted update. Where two sides differ by one unit, a statement has the legs as its own party instructed them, which the page allows.
  The record now says who differed, and for those trades the rule takes either version, exactly. Any other mismatch must be listed at its offset, but its legs are not compared.
  The rule also wanted an abort listed after the party's instruction had been cancelled or had expired, and the page says otherwise.
- **The upgrade episode** restarted the leader from a thread that then ended. Linux sends the signal behind `--owner` when the parent *thread* ends, and the node logged that it was starting and died of signal 9.
  That explains what was seen, but was not reproduced by itself. The main thread now restarts it, and no limit has changed.

## The list

Four promises are weaker than before, and [the list says so](../../checks/promises/PROMISES.md#promises-that-have-changed): I24, E6, F19, and what voids a proposal.
C3, F4, F19, N1 and the new G17 count as broken, by bugs and limits that the authors have reported. M4 holds again, since 850 is fixed.
