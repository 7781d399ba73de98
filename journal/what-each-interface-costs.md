# What each interface costs

**The problem.** Python made about 100 reads a second where a stock gRPC client made thousands, and took 39 s to list a million contracts against 1.1. Nobody had compared the other interfaces.

## The table

These are medians, with one caller and a whole cluster on four cores. The machine was busy with builds, and the same Python loop varied by a factor of two, so trust only large ratios.
The stock clients are in Python, keep their connections, and only count the rows of pages of 10,000. A figure in brackets is from before the changes below.

| | a read, ms | a trade, ms | two offers settled, ms | 1,000 contracts, ms | a million, s | 20,000 open offers, s |
| --- | --- | --- | --- | --- | --- | --- |
| stock gRPC | 0.45 | 10 | 13 | 1.8 | 1.0 | 0.59 |
| stock JSON | 0.29 | 8 | 15 | 3.6 (5.2) | 3.9 (8.1) | 0.94 (1.4) |
| Java, once warm | 0.28 | 6 | 12 | 5.3 | 1.2 | 0.59 |
| Python | 0.47 (9.0) | 12 (27) | 15 (39) | 6.8 (37) | 4.9 (39) | 1.0 (4.3) |
| the command line | 51 | 71 | 148 | 68 | 2.7 | 1.6 |

The feed had a trade in PostgreSQL 7 ms after its submitter had the outcome. It caught up with 21,000 trades and their receipts in 4.2 s, and with 20,000 offers in 1.5 s.
One Java `exchange` settled 20,000 trades in 3.9 s, and in 7.9 s at a busier moment.

To repeat it, start a cluster of `examples/consortium.toml`, and set `HARBOURLINE_DIR`, `HARBOURLINE_BINARY` and `PYTHONPATH=clients/python`.
Run `timing.py` and `Timing.java` in [checks/clients](../checks/clients), each with `fill` first. The first needs the outside check's libraries.

## What each change gained

| change | by itself |
| --- | --- |
| Python keeps its connections. | A read fell from 9.0 to 0.5 ms. A connection is dropped if it is readable while idle, is 20 s old, or comes from before a fork, so a node's restart raises no doubt. |
| Python looks into each type once, and skips the constructor of a frozen class. | At best, parsing a contract fell from 17.3 to 3.6 µs by the first, and to 1.7 by the second. |
| The node writes JSON straight from the encoded message. | Its CPU for a million contracts fell from about 4.5 to 1.6 s. A test compares every message with the library's text, byte for byte. |
| A listing can come in columns. | Decoding and parsing fell from 4.0 to 1.75 µs a contract, timed alternately. The whole listing fell from 8.5 to 4.1 s, and from 16 to 6.7 s if the caller keeps every contract. |
| Python sends for the next page before it hands over this one. | The listing fell from 5.4 to 4.0 s. It needs no thread, so the function for tokens is still called only by the caller's. |
| The TLS library takes its seed from the operating system, and gathers no jitter. | `balances` fell from 41 to 56 ms of CPU to 12 to 14, in development builds timed alternately three times. A `quick` build takes 9. The table above is from before this. Every key of the ledger already rests on that source, and the library still mixes in the processor's generator. `cargo install --git` does not read the setting. |

My wrong guess was that the first three would do. But `json.loads` alone took longer over the rows than gRPC takes in all.

## What was not done

- **Python's long listing still takes four to five times as long as the best stock client's**, and the aim was three. That client decodes lazily, and makes no object. It takes 1.9 s with default pages, and 2.8 s if it reads every field.
  What is left is the making of two objects for each contract. `slots=True` takes 25 to 30% off the parsing, but breaks `vars(contract)` in programs that exist.
- Generated source for each type parsed rows 19% faster than closures. That is not worth an `exec`. Pages of 2,000 to 10,000 were within the noise of each other.
- `grpcio` as an optional extra would be a second transport with the same rules to keep, and would have to make the same objects.
- An open offer costs 30 µs to list through gRPC, which is thirty times a contract. The likely cause is its seven searches for near misses.

The listings in columns were timed while the node still quoted their large numbers, and Python left them as strings by mistake. The timing only counted rows, so it was the client's tests that showed this.
With both put right, two alternate runs took 4.8 and 5.1 s for the million, against gRPC's 1.2 and 1.1 s. A read took 0.61 and 0.40 ms, against 0.55 and 0.49.

## Format 8 against format 7

`1ef33cd4` was a release build, and `2ad19f77` a `quick` one, which lacks link-time optimisation. Each had eight cores of its own and a shared, real disk. The first table is one run of each, with one caller in turn. A cell has format 7, and then 8.

| | a read, ms | a trade, ms | two offers settled, ms | 1,000 contracts, ms | a million, s |
| --- | --- | --- | --- | --- | --- |
| stock gRPC | 0.89, 1.07 | 7.0, 7.7 | 13.5, 14.7 | 2.3, 2.6 | 1.0, 1.1 |
| stock JSON | 0.65, 0.63 | 6.6, 7.4 | 12.5, 15.4 | 5.7, 6.1 | 4.6, 4.9 |
| Python | 0.72, 0.82 | 7.1, 8.9 | 11.9, 16.0 | 6.9, 7.5 | 3.3, 4.7 |
| the command line | 18, 19 | 28, 30 | 58, 63 | 20, 21 | 2.5, 2.8 |

A trade is 0.7 to 1.8 ms slower, of which [the sync before the answer](one-sync-for-a-machine.md) takes about 0.7. Python's gaps are the largest, and were not repeated or looked into.

| seconds to book 100,000 offers, alternately | format 7 | format 8 |
| --- | --- | --- |
| `offers book` | 8.9, 6.8, 7.6 | 9.5, 8.0, 8.4 |
| JSON | 12.0, 10.5 | 11.4, 11.8 |
| Python | 14.7, 14.1 | 13.9, 13.7 |

So `offers book` was 7 to 17% slower, and these runs cannot say how much of that is the build. Its node's decider worked for 4.1 s under both, and the cores were half idle. Four commands at once were no quicker than one,
so the command's window is not the limit. By reading, the node's pacing of work that can wait is. Java, the gateway, the feed, import and booking by gRPC were not timed, and nor was any later commit.
