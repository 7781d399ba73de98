# A second reading of width

It covered [the directory's rows](../a-directory-by-the-row.md), [proposals](../proposals-that-outlast-each-other.md), and [imports and statements](../importing-positions.md).

## What broke

- [An edited import issued twice](../bugs/1260-an-edited-import-issued-twice.md). A narrower window is left.
- [An unquoted separator cut an amount short](../bugs/1261-an-unquoted-separator-cut-an-amount.md).
- [A closed statement gained fails](../bugs/1262-a-closed-statement-gained-fails.md).
- [Consent overloaded its own node](../bugs/1263-consent-overloaded-its-own-node.md).
- Once one equity is listed, the command line of format 4 cannot read the registry, and its trades in any instrument time out. Its `replay --cluster` refuses a new `cluster.toml`.
  Neither is silent, and neither was fixed. The page on upgrades now gives the step.

## What held on a real cluster

| what was tried | result |
| --- | --- |
| A ledger of format 4, with a late member and 12,007 instruments out of order, was upgraded while three nodes were killed. One came back with no disk, and a fourth with a disk from before the upgrade. | Balances and updates were as before, and four nodes gave the same public keys. |
| The command line of format 4 sealed, listed, and verified a receipt on a new ledger without equities. Its Python client settled a trade on the upgraded one. | Both got all of 12,001 balances, and the command line all instruments. |
| An import of 12,000 positions was killed, repeated, and repeated with a row less. | Each was issued once. |
| A file of positions was saved in 66 ways. | The 30 that were taken gave the same result. Of the ordinary forms, only lone carriage returns and exponents were refused. |
| Eight parties took statements, with lots, a redemption and a payment to oneself. | Opening balances and movements added up to the closing ones. |
| `feed --all` was killed, started again, and given a new party. | Its balances were the node's. |

## What was only read

- **Proposals.** A change shares a topic with its own replay, a change of governors empties the recent changes, and signatures count against the present council. Every reader applies the same function.
  A governor who submits signed bytes that have gone stale can still give two instruments one ISIN, but all nodes then agree on the result.
- **A failed read of a name.** Each path that stages, sends or answers checks the latch.
- **`as_issuer`.** It shows only mandates to the caller for its own instruments, and answers alike wherever the grantor is hosted.

The long waits of a wide `bench` were not looked into.

## The changed tests

| test | verdict |
| --- | --- |
| `waive_pruned_legs` | It was a gap in the harness. It runs only where thieves hide legs and history is pruned, the condition for a waiver is unchanged, and so is the deadline. |
| governance/council.rs | It is as strict. A real conflict replaces the old one, and both `sign` and `submit` must refuse it. |
| checks/promises/suspending.py | Its new step did not check that the registry had changed, and two commands' results were ignored. Both are checked now, and the episode held in 21 cases. |
