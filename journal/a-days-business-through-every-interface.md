# A day's business through every interface

**The problem.** One party's 100,000 offers took 17 s by gRPC, on three shared cores. They took 83 s as JSON, 106 s from Python, 120 s through the gateway,
and about 11 minutes on the command line. Each of those paid for a request, a file or a process with every offer.

**The roofline** is the ledger itself, as gRPC's exchange reaches it. The aim was twice that time in the same run.

## The design

No interface got a path of its own into the node. Each reaches the one exchange, so tokens, quotas and admission control see the same calls.

| interface | takes | its bad input |
| --- | --- | --- |
| `offers book` | A CSV file, in groups of 256 with eight in flight. It keeps no state, since a reference is made once | A row is reported by its line. Broken quotes and unknown headings refuse the file before anything is sent |
| `POST /v1/exchange` | A call on each line, parsed only as the node asks for it | A line is answered under its number |
| Python's `make_offers` and `exchange` | 1,000 calls to a request, with three in flight | A `Problem` in the call's place. Doubt is kept for each call |
| The gateway's `--messages-per-file` | Files of many messages, both ways | A message is cut out by its outer tags alone, so even broken XML within it costs no other |

## The figures

`checks/bulk/run` at `99bdd4df`, on a quiet machine of 32 cores. Each way had a fresh cluster of four sequencers and four participants, pinned with its client to five cores,
and the ways ran side by side. These are seconds for 100,000 offers: the median of three runs, and the worst.

| way | booked | against gRPC | booked against a waiting side, and settling | against gRPC | 10 offers |
| --- | --- | --- | --- | --- | --- |
| gRPC, from Rust | 9.4, 9.7 | | 41.3, 41.8 | | under 0.01 |
| CSV | 10.8, 11.3 | 1.2 | 43.0, 44.1 | 1.0 | 0.04 |
| JSON, one request at a time | 13.8, 16.7 | 1.5 | 66.7, 68.2 | 1.6 | 0.02 |
| Python | 20.9, 23.7 | 2.2 | 53.6, 53.7 | 1.3 | 0.03 |
| The gateway, with many to a file | 21.2, 23.4 | 2.3 | 54.7, 55.0 | 1.3 | 0.07 |
| The gateway, with a file each | 47 (five times 20,000) | 5 | | | |
| CSV, until the feed has every trade | | | 50.4, 51.1 | 1.2 | |

In the second case gRPC waits for each outcome, and the gateway for each confirmation. CSV, JSON and Python wait only until all are booked.
The feed ended about 7 s after the booking, at some 2,000 trades a second.

## Two more steps

Both were timed alternately, three times each, in debug builds on a busy machine. So only their ratios mean anything.

| step | before | after | verdict |
| --- | --- | --- | --- |
| Python keeps three requests in flight, and parses as answers come. 30,000 offers | 18.4, 19.5, 21.9 s | 13.5, 13.3, 14.1 s | Kept. CSV took 11.6 to 13.3 s in the same runs. The table above is from before it |
| The gateway boxes its calls' futures, and sorts tasks on another thread. 20,000 offers | 11.1, 12.7, 12.3 s | 13.0, 12.9, 13.4 s | No gain, so it is only [a patch](a-days-business-through-every-interface.patch). The two builds also differed in the nodes |

The guess behind the second was a profile in which the gateway's main thread had 63% of its time, and a quarter of that was `memmove`.
The next guess is waiting: each offer passes four synced transactions of its state in turn, within a window of 2,048. It is [at most a small part](#timed-again).

## Timed again

The method and the machine were as above, at `1ba98fdc`. The last column has the gateway's window at 8,192, in alternate runs.

| way | seconds for 100,000 offers | against gRPC in the same run | with the wider window |
| --- | --- | --- | --- |
| gRPC | 8.8, 9.1, 8.1 | | |
| CSV | 10.4, 8.5, 10.1 | 1.2, 0.9, 1.2 | |
| Python | 15.1, 12.9, 13.6 | 1.7, 1.4, 1.7 | |
| JSON | 16.2, 12.6, 13.9 | 1.8, 1.4, 1.7 | |
| The gateway, with many to a file | 21.4, 19.2, 18.7 | **2.4, 2.1, 2.3** | 2.2, 2.0, 2.0 |

The wider window's gain is smaller than the spread, and would put four times as much ahead of other work. So it was not taken.
A profile of the gateway, at 1,000 trades a second on a busy machine, shows no plain cause. Its largest item is `memmove` with 8%, and no other has 3%. The rest is XML, the JSON of its state, and that state's B-tree.

## The lag of the feed and the gateway

`checks/bulk/lag BINARY 2000 300` has one member instruct through its gateway, with many messages to a file, while its feed fills PostgreSQL. The aim is 2 s.
This is one run at `1ba98fdc`, on 16 quiet cores and a real disk. PostgreSQL ran without syncs. All 600,000 trades were confirmed once, in 300.1 s.

| | median | p99 | worst | CPU for a trade |
| --- | --- | --- | --- | --- |
| from a commit to its confirmation in the outbox | 0.07 s | 0.12 s | 0.17 s | 0.34 ms |
| the feed's offset, behind the clock | 0.04 s | 0.10 s | 0.46 s | 0.13 ms, without PostgreSQL |
| from an instruction's file to its commit | 0.11 s | 0.19 s | 0.35 s | |

A run beside it, with the wider window, gave the same. With four to six times as much work as cores, only 1,070 trades a second got through, and the gateway was up to 3.1 s behind.

## Options that lost

These were argued, and not built.

| option | why not |
| --- | --- |
| A JSON array of calls, and one of answers | One bad byte would cost all calls, and the answer would wait for the slowest |
| A request of any length, streamed | Few HTTP clients read while they send, so both sides would block |
| A new unary call for lists | A second way in, with its own limits and order of admission |
| `grpcio` in Python | The client must work with Python alone |
| Passing over unknown columns with a note, as `import` does | A misspelt `hold` or `cash` makes a binding offer on other terms |
| A column of smallest units for offers | Whole euros in it would be read as cents, and nothing in the file would tell |
| Naming a file of many by its first message | After a restart the same name could have more messages, and a reader that deletes what it has read would lose those |

## Wrong guesses, and what the trials found

- Of 74 forms in which people save a CSV file, 44 gave the same offers, and none gave others. The rest are refused, among them dates that are not `2031-03-14`, exponents, and an unknown column.
- The XML reader passes over a byte order mark without counting it. A second mark shifted every cut, and could have ended the gateway at each start. A reading found that.
- Unreadable lines count against no quota, so 4 MiB of `{` would have brought 400 MB of answers. A request now has at most 50,000 lines.

## What is left

The gateway misses the aim when offers are only booked. `statement --all-parties` reads one party after another, and was not timed with many. Over HTTPS the gateway still takes one message to a call.
