# The SQL feed

**The feed is an ordinary client that keeps no state of its own. Its offset is a row in the database, and every transaction is a compare-and-set of that row.**

## The problem

A node keeps a week of history, and a bank must keep ten years. Each bank would have written this program, and the mistakes are easy: a trade that is booked twice
after a crash, a report that sees half of an offset, and a receipt that is asked for after the node has pruned it.

## Options

Only the last of each group was built. The others were argued.

| exactly once | why, or why not |
| --- | --- |
| Keep the offset in a file, and ignore rows that are there already | Balances are sums, and cannot ignore a repeat. A database that is restored from a backup would silently lack rows |
| Take a lock, so that only one feed runs | The lock of a feed whose machine has vanished must time out, and then two can run after all |
| **Write the offset with the rows, if it is still the one that was read** | A crash, a second feed and a restored database become one case: ask the database again |

| balances | why, or why not |
| --- | --- |
| Ask the node after each batch | The cash issuer has a balance for every party, and a read at an old offset can fail |
| Add up the legs | That repeats the ledger's rules for issues, redemptions and lots |
| **Add up the contracts that each update created and consumed** | The node has done the work. Keeping those movements also gives any past balance, and makes undoing one statement |

| receipts | why, or why not |
| --- | --- |
| Put them on the stream | Every follower would pay for a signature that few want |
| **Ask for each, many at once** | It costs the node a call and a signature for each commit, and only where a feed runs |

Rows go in as one JSON array for each table, which PostgreSQL unpacks. `COPY` would be quicker, but needs code for every column, and the feed keeps up without it.

## What it costs

One run of `bench --participants 20 --contracts 100000 --rate 1300 --seconds 30`, with a feed of the cash issuer on the same busy machine, wrote 26,584 trades with their receipts.
Sampled every 2 s, it was between 5 and 423 ms behind. A trade took 2.9 KB of the database, indexes included. The feed was not an optimised build.

## Traps

- PostgreSQL refuses NUL in `text` and in `jsonb`, and any counterparty can put one in a memo, and so in a receipt. In a database that is not UTF8, most letters would do the same.
- The server's error details quote the row, so the feed never logs them.
- A client never reads from before the highest offset that it has seen. After the ledger has given up that offset, its requests for receipts could fail for ever. So the feed starts a new client after each interruption.

```sh
cargo test --workspace --test feed
```
