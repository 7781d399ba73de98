# A second reading of the safety and privacy of netting

It covered the commit of batches and net funding, and not how much the search settles. It was done by reading and on the simulator's stage.

## What broke

- [1400](../bugs/1400-forged-credits-measured-a-balance.md): the agent or a coordinator could measure a party's balance with credits of its own.
- [1401](../bugs/1401-a-batch-hid-the-hundredth-attempt.md): a batch could carry an instruction past its hundredth attempt.
- [1402](../bugs/1402-a-batch-was-not-shown-in-flight.md): `GetTrade` left out the batch that held a trade.

## What held, by reading

| suspicion | why it holds |
| --- | --- |
| An account is overdrawn, or its owner and issuer differ. | A commit changes each account once and never reads the funding. What is left covers all other reservations. A lot funds nothing, and no batch has mandates. |
| A trade settles twice. | A batch is rejected for a taken or held id. An attempt that crosses one is voted down, and loses its id if the batch commits. An offer files no new instruction while one is in flight. |
| A side is netted against its will, early, on hold, cancelled or late. | Its own node judges it with the code that judges an attempt, and requires the flag too. |
| A hostile view makes a node of format 4 reserve net and then halt. | The frozen types have no net variant, and their parcels open as gross. |
| A receipt shows other trades, or takes a false path. | It has only their hashes and their counts. Its node signs the path, and a receipt must encode back to what was given. |
| Streams, pages, pruning or statements part or confuse the trades of one offset. | Streams cut only between offsets, and pages and pruning follow the chain of places. The gateway's message ids have the trade in them. |

Restores and reconciliation were not tried beyond the tests that already existed.

## What is left

A hostile agent that shows each batch only to the issuer's node can hold a trade there for one decision timeout after each release. The side rests for 32 s at most, counted from the release.
So with a decision timeout near that, where the default is 2 s, or with many of one party's instructions in turn, it could keep a trade or some funds held most of the time. This was argued and not tried. Governance can name another agent.
It was later staged, and fixed as [1520](../bugs/1520-an-undecided-batch-held-up-gross-trades.md).

## The changed checks

| check | verdict |
| --- | --- |
| `tamper` with lists | It is as strict. The new branch always changes the receipt, and the rules still require exit code 1. |
| No ring need settle under a hostile agent. | That is right, since an agent may delay netting. A funded trade must still settle gross, and the witness still audits every batch. |
| No ring need settle on hold. | That is right, since settling would be a breach. |
| `hostile/attempts.rs`, for bug 1201 | It is stricter. Both old cases still run under format 4, and format 5 has exact ends of its own. |
| `explains` in `back_offices.rs`, for bug 1201 | It had become weaker, as it took both ends after 100 attempts, and so the bug itself. It now takes a failure by count only in a ledger that has had format 4. |
