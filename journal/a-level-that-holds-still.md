# A level that holds still

**A level now follows the share of trades that its bottleneck has served, aims at 140 ms, and moves less the longer it has stood. An overload no longer passes for a stall.
In single, noisy runs of drafts, a counterparty's goodput at about twice its capacity rose from a quarter of that capacity to about half. The targets of 90% and 80% are missed, and the final code was not timed.**

## The problem

The leader's levels and delays were read four times a second. Nodes shared eight cores with their driver, and each of the counterparty's twins had one core, or both had the same.

| what was seen | why |
| --- | --- |
| The counterparty's level went from 0 to 95% and back, while its stream had no queue | The queue was in front of its API, up to a second long. It counted only while the API's thread had been 85% busy twice in a row, which came and went |
| On four shared cores, no level stood beside a delay of a second, and goodput was nothing | [The overload was excused as a stall](bugs/990-goodput-collapses-beyond-capacity.md#the-collapse-to-nothing) |
| On 20 machines, the ledger's level refused 28 to 74% while the median member mostly waited 20 to 50 ms | [Its aim lay within the jitter](bugs/13150-jitter-kept-the-ledgers-level-up.md) |
| In the model, after an election, a third of the trades got in by one side only | A swamped pace, or the leader's word to stop, did the refusing at one node. That hid the excess from the level |

Goodput on separate machines had stayed at 11,700 a second with one twin at half speed. It was 11,744 and 11,158 with both well, so the ledger's level is the likely cause of that too.

## What changed

| part | rule | shown by itself |
| --- | --- | --- |
| the API's queue | It counts for 250 ms after a stream has had more calls than one turn reads | in the model only |
| the controller | An average of the share served replaces the integral, and its two rules against winding up | not by itself |
| excuses | None for a queue that already stands, or within 3 s of a lasting overload | Without the new leader's part, the model let everything in for 2.5 s |
| a new leader | After an overload its first level begins high. It takes a member's least lag for its distance, so it must see the queue gone once | Goodput was back 2.5 s after the election. Without it, trades took 1.3 s for 6 s |
| one way to refuse | While a member's level can rise, no pace is swamped and the member is not told to stop | Trades that got in by half fell from about 2,000 a second to about 100 |

## On real nodes

Compilers borrowed the cores, and the same ramp found a capacity of anything from 4,000 to 7,000 a second. So these are single runs that give no ratio. Goodput is from the fourth second of the overload on.
The drafts had the new controller, with constants that varied, and the API's queue. Only the last had the rules on excuses, and none had the last two rules above.

| load | at `2ad19f77` | drafts |
| --- | --- | --- |
| a counterparty with a core for each twin, at 9,000/s | 931, 1,264 | 503, 2,157, 2,589, and the last 1,904 |
| a ramp to 6,000/s | 3,810, 2,307 | the last 2,790, 2,651 |
| the usual mix on four cores, at 10,000/s | 0, and 33,700 timed out | 1,288, 607, 681, and the last 1,341 with 2,200 timed out |

With one twin stopped for half of every 20 ms, a ramp to 7,000/s gave a draft 2,729 and 2,012, against 6,386 and 5,678. That is not explained. The client's moves between twins let it use both APIs, so part of it may be a real loss of processors.

## What lost, and wrong guesses

| trial | result |
| --- | --- |
| A node that has a level gathers its batches for 40 or 80 ms, to leave more to its API | 1,288 to 1,802, against 2,589 without. Dropped |
| The client stays with one twin | One run carried 5,900 a second with no level, and we took the moves for the cause of the collapse. In two alternate pairs staying was worse. The first run had had a quiet machine |
| Members keep the last leader's levels for 1.5 s | No gain in the model, tried before the rule of one way to refuse. Dropped |
| A level that falls twice as fast when there is room | At four times capacity, 3,242 trades got in by half against 2,235, of 30,000. Three attempts to mend that by lower gains or more smoothing gained little, since the jitter that mattered was in that term |
| The old controller with all the other rules | It passes the same three tests of overload in the model, with 2,389 by half. Its aim of 80 ms was the reason to leave it |

The model's test of a sudden overload passes narrowly: near constants gave 0.78 and 0.798, against its bound of 0.8.

## What stands in the way

- **A refusal is dear.** At four times capacity the counterparty's API threads took half of its processor, or about 15 µs a call. For 80% of capacity a call may cost about 5. That needs a refusal before the call is parsed, or by the client.
- **The workload's trades come in pairs,** and the second delivers what the first has bought. A level ranks them apart, so about a quarter of the second ones that got in were late or expired. That is an eighth of the goodput.
- **The sides still decide apart,** up to the API's wait from each other. Admitting a call whose other side is logged was not built, so no mechanism has gone, and overload control has grown a little.
