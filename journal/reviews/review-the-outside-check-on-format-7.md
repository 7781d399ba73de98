# The outside check on format 7

[The last check](review-promises-with-events-and-the-scheduler-on-helpers.md#the-outside-check) left one breach untraced, and most forms of the outside check had never run on format 7.
A checker that wrote none of the nodes' code, and is a model, ran them on optimised builds of `6c8389d8` and of `2ff1eb76`. It read the source to trace what failed.
**Those runs found one wrong answer, [9200](../bugs/9200-a-coordination-that-had-ended-its-id-was-told-of-a-conflict.md), and no loss.** All else was the check's own fault, or the manual's.
The check was then [repeated on `cc84e3ab`](#the-last-check), which is the last code. **It found no wrong answer and no loss. But four of its twelve runs did not exit with 0,** and one of those met a documented halt.
The machine had three to seven runnable threads for each core, so no run says anything about speed.

## The last check

All ran side by side on 16 cores, beside a full run of CI, on an optimised build of `cc84e3ab`. The seeds are new, and none was run twice.

| form | sequencers | seed | episodes | trades | committed | rules that held | exit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| plain, in two shares | 3 | 9252 | 72 | 29,444 | 19,003 | 64 | 0 |
| wide, in three | 4 | 9251 | 77 | 22,374 | 12,505 | 137 | **1:** C3, by the rule's own fault |
| extended and wide, in two | 6 | 9258 | 74 | 27,948 | 15,481 | 112 | 0 |
| lost | 4 | 9254 | 14 | 3,890 | 2,215 | 43 | 0 |
| governance | 3 | 9255 | 12 | 5,532 | 3,072 | 112 | 0 |
| large | 5 | 9257 | 10 | 16,646 | 10,806 | 45 | 0 |
| upgrade from format 6, in two | 3, then 4 | 9256 | 43 | 9,314 | 5,141 | 120 | 2: no gateway repeated a message, so D21 had no case |
| harsh, in two | 3 | 9253 | 28 | 12,328 | 6,278 | see below | **stopped:** a storm did not end by itself |
| harsh, in three, since that run could not be judged whole | 3 | 9261 | 32 | 13,361 | 7,168 | 118 | 0 |

Three replays had 15 participants and 200,000 contracts. Their nodes were killed, wiped and frozen, and the clients of a wide run were attached. In each, every guarantee held by the replay's own checker and by `replayed.py`, and the search found no leak.

| load | seed | trades | committed | turned away at least once | exit |
| --- | --- | --- | --- | --- | --- |
| 500 a second through one counterparty, which was near what this machine could carry | 9262 | 45,058 | 43,617 | 3% | 0 |
| 1,000 a second, which was about twice that | 9259 | 89,912 | 46,318 | 49% | 0 |
| the usual mix, with netting, dates and 15,000 a second for 15 s | 9260 | 269,005 | 70,557 | 76% | 2: the record had nothing to make one of I8's three forgeries from |

**The halt.** In a storm the object store went away, two sequencers of three were killed 4.4 s after its last note, and a member lost its disk. No witness was left, so the log waited for an operator.
That is [a documented limit](../../docs/limits.md#availability-and-time), and it breaks F4. `govern resume-log` named the very last offset that any client had seen, so nothing was lost, and all eleven nodes were then ready.
That share never closed its books, and was stopped. On its live streams C1 to C5, C7, C9, C13, R1, R3 to R5, A1, A2 and P1 held. C6 and R2 failed there for want of the closing reads, and the other rules were not tried. The other share had no breach, and 113 rules held in it.

**C3.** Twice a coordinator named too few sides, was told of the mismatch, and corrected that only as its first coordination expired. It got `ID_CONFLICT`, which is true: the sides differ, and the id stays used.
The rule took the correction for a faithful retry. It now tells them apart, and the same record then holds. That mend has [a second reading](review-the-outside-checks-own-changes.md).

**Not run:** any run at full size or on separate machines, the scenarios, the scripts of known bugs, and an upgrade from format 4 or 5. So most verdicts of the list that no rule judges are as old as they were.
A coupon's register always fitted one page. No client closed an account, booked a file of offers or met an event after `resume-log`.

## F2: the check was wrong

Sixteen trades had committed while a note was throttled and only the object store could vouch. The episode was run alone, with every read logged. It hid note 64, and the sequencers read only 72, which the same replica had written a second later.
Since `fa2ebf6e` each note has a new name, and a replica's latest stands for its earlier ones. So the hidden note was never asked for.

The episode should have noticed, since it waits for a sequencer to name an unreadable object. But the mock's 404 had no `NoSuchKey`, which a node takes for a proxy's answer and turns into 502. So every absent segment was "unreadable".

Two episodes now hide a note that counts: a former leader's latest, and the last of all. A sequencer must name that very note.

| build | a former leader's note | the last note |
| --- | --- | --- |
| `6c8389d8` | no commit, in three runs | no commit, in three runs |
| the same, changed to pass over unreadable notes | 13 commits | 21 commits |

## What each form found

| form | seed | what showed | cause |
| --- | --- | --- | --- |
| governance | 9204 | nothing | |
| large | 9232 | nothing | |
| short | 1 | I12 | **9200.** It showed in the harsh run too. With its fix, 265 pairs of rival coordinations held |
| lost | 9203 | no trade after the way on | The check. Its sealed trades named no ticket, and its grants had not seen the freeze. It then held |
| wide, with four sequencers | 9202 | S1 | The mock. It sent 38 MB in 9,500 pieces, each of which waited for Python's lock, so a restore of 60 s took 131 |
| | | I10 | The rule. An id that the coordinator's own call has closed is rightly `REFUSED` |
| wide and harsh | 9202, 9206 | I16, six times | The rule, and the manual. An attempt also gives way to an earlier instruction of its rank. The manual said so only of sides that were released long ago, but one was postponed 4 ms after its release |
| harsh | 9206 | R12 | The rule. An instruction whose deadline passes in flight is a fail of the deadline's day |
| | | I19: 42 times `OVERLOADED_UNTIL_DEADLINE`, with no call stopped | A starved machine, [as below](#an-outage-on-a-starved-machine) |
| upgrade, from format 6 | 9207 | a halt | The check. It killed all and wiped every member 0.9 s after the object store had come back, so no witness was left. That halt is documented |
| | | R11, I9, A5, and calls that failed | The check. Format 6 words its problems differently, says `PENDING` of what it only holds, has no `renew`, and has two fields that `proto/` has dropped. An upgraded ledger takes no days of 10 s |
| upgrade, from format 5 | 9242 | one share of two could not begin | The check. That format's JSON refuses `as_of`, so the run now begins only at format 6. The other share had no breach |
| extended, on `84b9a34d` | 9241 | O1: one node never said `HISTORY_PRUNED` to a read | Probably too few cases. It restarted five times in its share, and a node keeps more history after it was away |
| a replay through a counterparty, on `84b9a34d` | 9243 | a party's name in each sequencer's memory | The check. The option `--counterparty-cash` was in their environment, and has `party-cash` in it |
| a replay, at a tenth of the size with a burst of 10,000 a second | 9208 | a sequencer that never answered | The check had moved it to another host, where the clients did not look. It then held: 89,377 of 194,126 trades committed |

[Somebody else has read](review-the-outside-checks-own-changes.md) the changes to the check.

## An outage on a starved machine

Two sequencers and most members are frozen for 12 s. The first guess was that a new leader takes stuck outboxes for overload. But the rule is that a node which waits for a processor while the log stands still is overloaded.
The episode ran six times, three of them at real-time priority, while the check read each node's wait from the kernel.

| did a node wait for a quarter of 250 ms, while the log stood still? | runs | with `OVERLOADED_UNTIL_DEADLINE` |
| --- | --- | --- |
| yes | 4 | 4 |
| no | 2 | 0 |

So the nodes told the truth, although one such moment marks the whole outage. The manual now says so, and I19 excuses only a measured wait.

## What is new in the check

- **Accounts, freezes and events** (N201 to N208). The last check's load for those was not kept. A smaller one is now part of every wide, harsh and governance run, and a lost run tries a debit after each reopening.
- **Shares.** One Python process drives a run, and on this machine the wide one took 38 minutes. Its episodes can now be dealt out to several clusters.
- **H2's bids meet.** They had waited for the answer to the first bid, which was sent without `wait`. That answer came only with the outcome, or after 250 ms, in six tries of six. They now ask `GetTrade`.

## The changed tests

Every test and check that lost or changed a line from `6c8389d8` to `cc84e3ab` was read, and not run. Those that only gained lines, or only share a helper, are left out.

| change | as strict? |
| --- | --- |
| `9040ba8c`, the simulator's limit of 30 s | **No, as it landed.** After one seed failed, runs with custodians and damage got a whole round of reading parts back, for every wait. Since `c7dd1405` only the finding of damage has that, and the catching up after it. That one limit is still longer than it was |
| `9040ba8c`, the witness of accounts | Yes. It excuses only a dated payment, and only while the model's own calendar is closed |
| `fa567a03`, the witness of offers | Yes. An offer that a freeze holds up was excused before too. It may now keep funds from others, as it does at a node |
| `84a79f9d`, a third poll of an account's setting | Yes. A refusal now takes two trips through the log, and the assertions are the same |
| `84b9a34d`, paces | They follow a change of design. Only a swamped reader's pace now stops what has a settle-by time, so one assertion is reversed, one is gone, and two tests use such a reader. The manual says so |
| `1cac04b9`, bursts of lost time | Stricter: up to 0.8 s in place of 0.7 |
| `9d35e1a2` and `7b86363a`, the tests' disks | Yes. Every write marks its range, and a loss of power still compares whole files |
| the test of a burst of two seconds' work | Yes, with the same workload and limits. Twenty other workloads are now an expected failure (9501) |
| `2ff1eb76`, the script of 2306 | Yes, under the present promise. A call may now fail as retryable, and must then settle exactly once |
| `2ff1eb76`, the scripts of 292, 3402, 3640 and 4041 | Yes. Only how they reach their case has changed |
| `b9d41602`, `resume-log` in the scripts | Yes. It gives a later offset only if the command names one, and that must grow |
| `79a53ab0`, six sequencers in the scripts | Yes. Four is still the default |
| `7659b5f6`, the witness of priorities | Yes. A frozen instruction keeps no funds at a node either, so the witness had asked for what no page promises |
| `28ffa803`, stalls | Stricter. The old tests have the same load and limits, and one at three quarters of capacity is new |
| `1ba98fdc`, the promise N164 | It lost "a hiccup below capacity only delays trades", so it is now among [those that have changed](../../checks/promises/PROMISES.md#promises-that-have-changed) |
