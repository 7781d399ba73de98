# 203: the library said "this send did not go out" of a send that settled

**How it showed.** One replica sent an instruction, and said `UNAVAILABLE` when the sequencers stalled. The library turned to the twin, and passed on its `NOT_READY`. The trade then settled.

**What caused it.** The library remembered that a try might have gone out only if its connection had broken, and only within one round of the replicas.

**How it was fixed.** All the tries of one call share a `Doubt` (`client/src/doubt.rs`). A broken connection, a timeout, `UNAVAILABLE`, `INTERNAL` or `PENDING` raises it, and a failed dial does not.
The error passes through it last. Once it is raised the code is `UNAVAILABLE`, and the message has the last cause, the id and the expiry. Only the codes that say what the log holds under the id, such as
`ID_CONFLICT` and `TOO_LATE`, are kept. Trades, instructions, coordinations, cancellations and changes of mandates all go this way, and the Python client has the same rule.

**Which test shows it.** `a_twin_that_is_not_ready_does_not_hide_what_the_first_replica_sent` in `harbourline/tests/api/doubt.rs` got `NOT_READY` without the fix. A unit test in `doubt.rs` goes through every code. The script 203 holds.

**What it cost.** A caller is told `UNAVAILABLE` in some cases in which nothing did go out, as when a connection had been dead since before the call.

**The benchmark that first showed it.** The command below was run on a machine of 32 cores that other work held at a load of 90 to 300. So few trades committed, and most sends met `UNAVAILABLE`. In no run did a trade
appear that its sender had been told did not go out. Only one run passed as a whole.

    harbourline bench --participants 30 --contracts 1000000 --rate 12000 --seconds 100 --seed SEED --random-faults --replicas 2 --history 10

| seed | build | committed, of 1.2 million | verdict |
| --- | --- | --- | --- |
| 90212 | release, `e71ba06` | 1,863 | `IncompleteRecord` |
| 492418366 | the same | 138,770 | `IncompleteRecord` |
| 81205804 | the same | 8,625 | `IncompleteRecord` |
| 6683702 | the same | 40,127 | `IncompleteRecord` |
| 90212 | for tests, with the driver mended | 20,540 | no violation |
| 492418366 | the same | 4,654 | one party's stream was lost |
| 90212 | for tests, `544b398`, before the fix | 384 | `IncompleteRecord` |

The old build did not show this bug either, so these runs say little for the fix, and its test says more.

The runs with `IncompleteRecord` had no other kind of violation. The driver asked after every trade whose fate it did not know, and only then read the closing balances. On such a machine most sends are of unknown fate, and by then the nodes had
pruned the closing offset, and truly said `HISTORY_PRUNED`. The driver now reads the balances first, and checks all that it did before.

In the run that lost a stream, `p002` was not ready for 18 s, which is longer than the history of 10 s. So `bank-029`'s stream ended with `HISTORY_PRUNED`, as [the driver's guide](../../docs/develop/measuring.md) says that it will. The checker reports such an end as
`NeverSent`. It also reported 98 partial commits and one stale read, and those that it printed are all of that party, after its stream had ended. The command has not been run on a quiet machine.

A release build of `2714a3c` was then run at a load of 50 to 75, and committed about two thirds of the trades. Seeds 90212 and 199863160 passed. Seed 527313105 failed in the same way as above: `bank-029`'s stream ended with
`HISTORY_PRUNED` after its node had been away, and every violation that was printed is of that party. That was [bug 220](220-history-pruned-before-it-could-be-read.md), whose entry has the later runs.
