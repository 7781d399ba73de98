# Bug 941: on a starved machine, trades that an overload has held up are told that they expired

**This took two fixes, and what is left is a [known issue](../../README.md#known-issues).** After the first, its script held once and then failed at `013bb4be`, with 370 wrong expiries beside 59,101 right codes, while eight other scripts shared its cores. It is what was left of [209](209-expiry-said-under-overload.md).

**How it shows.** The script of 209 gives a whole cluster two cores and 7,000 trades a second. If other work competes for those cores as well, some instructions that were funded and sent in time end as `EXPIRED`, and not as `OVERLOADED_UNTIL_DEADLINE`.
At a load average of about 150 on 32 cores, that was between 500 and 7,900 of 70,000. They do not settle, and no party is told that they did. Only the reason is wrong.

**What causes it.** That has not been traced in those runs. The fix of 209 rests on some node having seen a sign of the overload, and told a sequencer, before the log passes the settle-by time, and a node that gets no turn can do neither.
The fix of [603](603-elections-prolong-an-overload.md) is not the cause, since a build from before it failed in three runs of three at the same load.

**What was done.** The message of `EXPIRED` said that the trade "was not sequenced before its expiry". That was false of an instruction that had had attempts, and pointed at the sender. A starved node looks like a paused one, so no node can know the cause.
The message now says only that the time has passed without a settlement, and that the code does not say why. The documents say that it does not rule out overload. The choice of the code is left to the work on shedding load early.

**Which test shows it.** `checks/breaches/941-expiry-said-on-a-starved-machine.py` shows it, but depends on timing.

**The script could hide the worst case.** It asked whether any trade had been told of the overload before it looked for expiries. So a ledger that was too starved to tell any gave "there was no overload", as one run did.
It now looks for expiries first, goes on to its next try, and prints how the trades ended. With admission levels the bug is still there: two runs had 1,596 and 1,341 such trades.

## The cause, and the fix

We had taken the cause to be a race that a starved node must lose. Printing each expiry beside the leader's terms showed something plainer. In every bad run **the log had no leader for 17 to 21 s**,
and all wrong expiries had fallen due in the first 3 s of that. There were two holes.

- A new leader took over no sign that was more than 10 s old, and a replica kept only a member's latest run of signs. Such *bygone* overloads now go into the first mark, beside the current ones and apart from them.
  Each still counts for only 16 s after its last sign, so an outage of an hour does not become an overload.
- On a machine that is starved enough, the log stops before anybody has seen a queue, and the API's thread is not busy but waiting. Linux counts a thread's wait for a processor, and a paused process has none.
  A node now says that it is overloaded if that wait is a quarter of its time while more than 16 of its submissions have been stuck for half a second.

| run, at a load average of 120 to 180 | funded, sent in time and told `EXPIRED`: before | after |
| --- | --- | --- |
| the script, twice, with up to three tries each | 0 and 1,473 | 0 and 0 |
| its workload, with 8 busy processes on the nodes' two cores | 5,421 | 0 |
| the same with 20 | 7,965 | 0 |

The two changes were not run apart. `an_overload_is_marked_however_long_the_log_then_stands_still_but_not_for_all_of_that_time` shows the first, and only these runs show the second.

**What it rests on.** Some member must have reached a replica that later leads, and that has not restarted since.

**A later reading made no new attempt.** What is left needs a sign from a node that got no turn to give one. Counting every silence as overload would give that code to trades that a mere outage has ended.

## A new code for what was matched, and why it was not built

A study proposed that a matched, funded and due instruction never says `EXPIRED`, and gets a new code if there is no sign of overload. To see what that would reach, a build printed the state of each instruction
whose code hung on such a sign. The script's workload then ran on four cores of a machine at a load average of about 100, two for the nodes and two for the driver. The script itself needs six, and was not run.

| busy processes on those cores | instructions whose code hung on a sign | of those, unmatched | funded, sent in time and told `EXPIRED` |
| --- | --- | --- | --- |
| 0 | 20,772 | 92% | 0 |
| 12 | 2,153 | 92% | 0 |
| 18 | 1,516 | 98% | 0 |

Three earlier runs, with 0, 4 and 12 busy processes, had no such expiry either. So the fault did not show in six runs. Where a sign is missed, the rule would mend at most a twelfth of the answers,
since an overload holds up the counterparty's word like everything else. It would also cost much. A side may not learn that its counterparty is short, so the funded side of every ordinary fail would get the new code,
and programs that wait for `STATE_EXPIRED` would break.

**Why the rest cannot be mended,** by a model's argument. [A second reading](../reviews/review-the-proofs-of-the-limits.md#941-signs-that-exist-and-are-dropped) finds that it covers only a part. Take a funded instruction, and a counterparty whose node gets no turn until the deadline has passed. In one run that node is starved, and has its client's
instruction in a socket. In the other it is paused, and its client never instructed. Nothing from it reaches the log in either, so every other node reads the same, and must give the same code, at once and for good.
`OVERLOADED_UNTIL_DEADLINE` is false in the second. So the code must be one that names no cause, and `EXPIRED` is that: its message and the manual say so.

## The second fix: three signs that were dropped

That reading named three cases in which a fact was within reach. Each is now used, in `sequencer/src/replica/flow_control/signs.rs`.

| the sign | what became of it | now | its test, in simulated time |
| --- | --- | --- | --- |
| A member told only a follower | It stayed in that replica's memory, and counted only if that one led next | Each replica tells all others, until the log has gone past it | `a_sign_that_reached_only_a_follower_is_marked_whoever_leads_next`, `a_sign_outlives_the_replica_that_heard_it` |
| A starved member had few submissions stuck | It spoke only from the 17th on | One is enough | `a_single_submission_that_the_log_does_not_take_counts_as_stuck` |
| A sequencer itself waited for a processor | Nothing read that | A wait of a quarter of its time, while the log has stood still for 0.5 s, is a sign for the whole ledger | `a_log_that_stops_while_its_sequencers_wait_for_processors_is_overloaded` |

The three tests of the sequencer were seen to fail without the change. Four choices keep an outage from passing for an overload:

- **Ages travel, and not the log's times.** A replica that has seen no leader may have a wrong clock, and a sign in the future would count at every election.
  But a report that was held up makes its signs look young. So it names its sender's head, and is ignored once the log is 4 s beyond that. No replica passes on what it was told.
- **A sequencer's wait counts only while the log stands still.** On a shared machine a healthy leader often waits that much.
- **A follower's own wait does not count at a leader that commits,** since that follower may only be cut off.
- **A replica that has seen no commit yet gives no sign of its own,** since every start is busy.

**What stays a limit** is the pair of the last section: no node that could tell gets a turn, or every replica that it told is gone before the log passes the deadline.
The script starves every node and pauses none, so each gets turns, and it asserts that no funded instruction expires. It held once with the fix, over its three tries, on a development build of `d1f5083f`. It failed only now and then before, so that is weak evidence. The script of 210 asserts the other half of the pair.
