# Which contracts a payment takes

> This decision has been replaced by [hot contracts](hot-contracts.md).

A leg says "100 EUR from A", and A may hold 100,000 contracts of euros. [The first version](first-version.md) locks whole
contracts, so it has to pick some when it confirms. Two payments that pick the same one collide, and the later aborts as
`CONTENDED`. The code is `crates/participant/src/core/funds.rs` at `9cc4477`.

## The rule

The choice may depend on committed state and the request's timestamp, and **never on locks**. The owner's node and the issuer's
node both store the contracts, and each picks without hearing from the other. Their committed state is the same at every offset.
Their locks are not: one may have rejected a trade that the other approved, and holds locks for until the verdict. If they picked
differently, one commit would consume different contracts on the two nodes.

## Options

| option | verdict |
| --- | --- |
| The first contracts that are not locked | Rejected on paper. It would collide least, but it breaks the rule |
| Hashed ids, and a random start among them | Rejected on paper. It scatters tombstones through the account, which every scan must cross, and loses the order of age |
| Always the oldest (`cbedeb2`) | Built. Any two payments in flight from one account collide |
| By age, from a start among the oldest 64 that the timestamp picks (`469d79d`) | Built, and kept |

Going by age keeps deletions at one end of an account. The account notes its oldest live contract, and a scan starts there, past
the tombstones. A start among the oldest 64 keeps most of that, and skips at most 63 rows. No other spread than 64 was tried.

## Measured

`harbourline bench --rate 2000 --seconds 15`, at full size. The two commits were timed alternately, three runs each, with about
30,000 trades in a run.

| | always the oldest | among the oldest 64 |
| --- | --- | --- |
| `CONTENDED` aborts | 13,968, 14,854, 13,548 | 10,849, 8,865, 8,234 |
| Hot trades that aborted | 88%, 90%, 87% | 92%, 89%, 87% |
| p99 of committed trades, ms | 146, 271, 58 | 1,642, 284, 61 |
| CPU per trade, ms | 7.9 to 8.1 | 7.9 to 8.1 |

Spreading the start removes about a third of the aborts, for no CPU that we could measure, and its worst run has fewer than the
other's best. The machine is near saturation at that rate, so the p99 swings too widely to choose by. The worst of the six was
on the side that we kept, and three runs cannot say whether that is chance.

It does nothing for the hot holding. That is one contract, so no choice helps, and it accounts for most of the aborts that remain.
Only locking an amount instead of a contract can remove those.

That has since been done, and this choice went with the locks: see [hot-contracts.md](hot-contracts.md).
