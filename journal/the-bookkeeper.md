# The bookkeeper

**Decision:** the core keeps only balances and reservations. A second serial stage, the *bookkeeper*, works a batch behind it, and writes contracts, holdings, updates, changes and the requests in flight.
No rule and no stored byte changed.

## The problem, and how we knew

A replay of the cash issuer's stream under the usual mix had this profile of its serial thread. It was flat, and mostly misses of the cache.

| work | share | does a vote depend on it? |
| --- | --- | --- |
| finding, consuming and appending contracts | 16% | no |
| updates, and closing the id | 13% | only the id |
| holdings, the accounts of a trade, and the checks of conservation | 15% | only the amounts |
| the row of the request in flight | 6% | no |
| reserving and releasing | 12% | yes |
| mandates | 7% | yes, but they seldom change |
| adopting a helper's draft | 6% | yes |

Which contracts a payment consumes follows from the order of commits alone, and the balance afterwards does not depend on it.

## The options

| option | outcome |
| --- | --- |
| A serial stage on numbers of fixed width, with each account's oldest and newest contracts, and stateless workers that write rows | An earlier trial took 2 µs a trade and replayed 103,000 to 112,000 a second. It approved every request and had no ordinary path, so it would have been a second core beside the first. Reads of cold contracts would have stayed serial. Not built |
| Keep all decisions, and leave only the encoding of rows to a worker | The profile promises about 15%. Not built |
| Stage each batch at once, with a part that the first reader computes | Clients' threads would have waited for nearly every batch. Not built |
| Open the next batch while this one is decided | Below saturation there is no next batch yet, and at saturation the core helps its helpers. A draft over the older snapshot would often conflict. Not built |
| **Move all that no vote reads to a second thread, with its caches** | Built |

## How it stays one logic

A quiet node calls the same bookkeeper at once, with the same entries. A busy one lists them.

- **Any rule may still read any table.** Reading one of the bookkeeper's has it catch up first, even inside the batch, and spoils a helper's draft. So a new rule can be slow there, but not wrong. Writing one is an assertion.
- **Rules that ask for a balance never wait.** The core leaves a stand-in for each holding that it changes, and the real row is laid over that.
- **Clients, flushes and backups see only finished batches.** Votes and attempts leave before.
- Each commit carries the sum of its balances, which the bookkeeper compares with its own.
