# Commits are ordered by the verdict's timestamp

A trade has two timestamps in the log: its request's, and its verdict's. Either could be the offset at which it takes effect.

## The problem

Canton publishes in request order (`RecordOrderPublisher.scala`, in 3.6). A node cannot show a trade until every earlier
request of its own is decided, so one undecided trade hides all later ones. When a busy participant pauses, the issuers always
have such a trade, and every trade needs an issuer.

Before anything was built, we **estimated** the cost with a queueing model: the peak load, 4 ms for a round through the
sequencer, and one busy participant paused for 10 s.

| rules, each row adding to the last | hot trades aborted | p99 of trades that do not need the paused node | trades that lock and wait for it |
| --- | --- | --- | --- |
| Canton's | about 100% | 9,900 ms | 3,900 |
| A timeout of 2 s, and a rejecting node locks nothing | 94% | 2,000 ms | 3,900 |
| **Commit at the verdict's timestamp** | 94% | 14 ms | 3,900 |
| Lock an amount, not the contract | 0% | 14 ms | 5,600 |
| Refuse a silent node's new trades after 0.5 s | 0% | 14 ms | 250 |

A shorter timeout only caps the wait, at eight times the target. The third row removes it. [The first version](first-version.md)
has the first three rows. Request order was never built.

## Why it is a valid serial order

- A verdict is one entry of the log, with one timestamp for all of its recipients. So all nodes apply the trades that they share in
  the same order, and an offset means the same everywhere.
- A node that approves locks the trade's inputs until the outcome. No other trade can consume them meanwhile, so they are
  still live at the verdict, however many trades have overtaken it. This is two-phase locking, with the verdict as commit point.
- Outputs exist only from the verdict on. A trade that spends them was requested after it, and so is decided after it.
- All else that a vote relies on, such as a mandate or a key, is judged as of the request, and cannot be taken back from a trade
  in flight.

The price is that trades may commit in another order than they were sent in. Each update also gives its `requested_at`.

## The offset of a timeout

A trade that times out has no verdict. Its offset is its deadline: the request's timestamp plus the decision timeout. Every
node works that out alike, and no verdict is sequenced after it.

A deadline is no entry of the log, so it can equal the timestamp of another trade's verdict, and two updates then share an
offset. A client that resumed "after" the first would lose the second. So history is kept by offset and then by request, and
updates that share an offset are never parted: they come in one batch, and a client resumes from a batch's offset.

## Measured

`9cc4477` at full size, on [the same machine](first-version.md#how-it-was-measured) as its other figures, one run each. `p004`
is the busiest participant that hosts no issuer, and 31% and 33% of the trades needed it.

```sh
harbourline bench --dir DIR --rate 1000 --seconds 30 --fault 10000:pause:p004:10000 --seed 514919478
harbourline bench --dir DIR --rate 1000 --seconds 30 --fault 10000:pause:p004:10000 --seed 806175389 --hot 0
```

These are the fundable trades that do **not** need `p004`, by when they were due, from `outcomes.jsonl` and the trace. Waits
are of those that committed. All the rest aborted as `CONTENDED`, and none timed out.

| run | due | trades | committed | of those not hot | p50, ms | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 30% hot | before the pause | 7,994 | 76.7% | 99.6% | 14.6 | 24.9 |
| | **during it** | 6,750 | 63.9% | 93.3% | 12.8 | **28.4** |
| | after it | 5,648 | 75.2% | 96.2% | 14.1 | 262 |
| `--hot 0` | before the pause | 7,770 | 99.3% | | 17.3 | 28.4 |
| | **during it** | 6,537 | 91.3% | | 15.4 | **30.8** |
| | after it | 5,313 | 94.4% | | 15.1 | 415 |

Of the 3,016 fundable trades that were due during the pause and did need `p004`, 536 timed out, 1,929 were `CONTENDED`, and
551 committed, after up to 11.3 s. With `--hot 0` there were 3,233: 786, 1,757 and 690. The node was ready 0.6 s and 0.8 s
after it woke, and every guarantee held.

## What request order would have cost

This is **computed** from the same two records, not measured. A trade that timed out was requested at least 2 s before its
abort was first seen. We held each committed trade, at each of its nodes, until that node had shown every timeout that was
requested before the trade was due. That ignores all other undecided trades, so it is a lower bound for these outcomes.

| committed trades due during the pause that do not need `p004` | p50, ms | p99, ms | over 1 s |
| --- | --- | --- | --- |
| 30% hot: verdict order, measured | 12.8 | 28.4 | none |
| 30% hot: request order, computed | 1,975 | 2,133 | 93% |
| `--hot 0`: verdict order, measured | 15.4 | 30.8 | none |
| `--hot 0`: request order, computed | 1,985 | 2,153 | 95% |

## What it does not cure

The model was right about the queue, but its 14 ms hides two things.

- **The pause still spreads, through locks.** A trade that waits for `p004` holds its other parties' contracts for 2 s. Of the hot
  trades that did not need `p004`, 29% committed before the pause and 2% during it. Even with no hot holding, bystanders' aborts
  rose from 0.7% to 8.7%. An abort waits for ever, so over all fundable bystanders the p99 during the pause is infinite.
- **Bystanders wait longest after the node wakes**, with a p99 of 262 and 415 ms. The likely cause is the burst of trades that
  had been held up at its door. We did not trace it.
