# Fault tests that went slack

A review found tests that still passed, but proved less than when they were written. Two changes to the system had done
most of it: readers now remember the key for each encapsulation, and trades that need a silent node are turned away.
All figures are from test builds on a shared 32-core machine, with load averages from 10 to 77.

## The flood

It sent the same bytes each time, so it cost a reader one key exchange in all. And `settle` retries `NODE_SILENT`, so a
flood that silenced honest nodes would have passed. It now has a new encapsulation in every part, is counted by a reader
with the mediator's certificate (about a million votes in five seconds), and honest trades are sent once.

| Tried | Result |
| --- | --- |
| Never `NODE_SILENT`, on all cores | 4 of 5 runs passed. In the fifth, beside nine more flooded clusters, a participant went unheard for 400 ms |
| The same, two clusters on 2 shared cores | The flood of votes failed 6 of 7 runs, that of starts 2 of 7 |
| The same, one cluster on 2 cores | The flood of votes passed 4 of 4 |
| Counting votes against the 512 unread, on 2 cores | Still failed. My first guess, that votes alone were to blame, was wrong |
| A bound on the requests that overtake a trade | At most 1,024 on all cores. On 2, at most 1,536, in a trade of 3.2 s |

So silence is partly a matter of speed. The bound on overtaking is counted in envelopes, and so is not. With the limit on
unread envelopes switched off, all three floods fail.

For a while the test retried `NODE_SILENT` on fewer than 8 cores. A second review called that what it was, a limit changed
after a failure, and it was taken out. Instead the system was changed: nothing had bounded a flood of votes, which on 2 cores
put the mediator up to 2.4 s behind, and votes now have an allowance of their own (`19c0db4`). The floods also take turns on a
small machine. In eight runs of the three floods, each on 2 cores of a busy machine, no flood of votes silenced a node.

**One of those 24 floods, of requests, still did.** A participant reports its progress from the thread that also works through
its batches, so a starved one can go unheard for the 400 ms that the roll call allows. That costs a retry and no wrong answer.
It is not mended, and the test is left strict, so it can fail on a small or overloaded machine.

A bound on the *votes* that overtake a trade was tried in the same runs, and was wrong: 16,000 to 36,000 did. The allowance
bounds what the mediator has not read, and it reads many windows of votes while a participant reads one of requests. So only
the sequencer's unit tests check that allowance.

## One lost disk after another

The second wipe begins when the first is repaired, so no burst of load can be aimed at it. A long pause once kept trades
open until then. Now it holds them only until its node is found silent, and the calls stuck at that node still counted
as in flight. Denser load would make an open trade likely, but not certain, and the outcome of a committed trade does not
say when it was sequenced. That of a timed-out trade does. So three extra nodes are paused in turn, 1.5 s apart, each holds
a few trades for the 2 s timeout, and the test demands one that spans the start of the wipe.

Two smaller slacks remain. The driver gives a node that stands still another minute if any fault ended during its wait
(`d1421c0`). And "trades in flight" at a fault counts clients' calls, so with a late driver none of them need have reached a node.

## A second review, after six features in a day

It read every change since `4c51ed4` to a fault test, or to the simulator's gate, checks and workload. No limit had been raised, and no
check dropped. The counts are from `harbourline simulate --seeds 667 --json`, at `4c51ed4` and at `928ced7`.

| Change | As strict? |
| --- | --- |
| The gate no longer demands a mediator left behind by pruning, and the 200 governed seeds do | Yes. The gate's seeds got there 3 times, then never, then once: it was luck. The governed ones do 16 times, and the gate still judges any run that does |
| Timeouts change through the real governor, and are 1 to 3 ms longer | Yes. There are 500 changes as before, but each now differs from the last and must be in the log before the run may end. The gate now demands some. It no longer sends the directory again, which the governed seeds do |
| `a_lost_leader_is_a_blemish_and_a_lost_majority_a_halt` failed, and got a wait for the last replica's finding | Yes. It demands one finding more, and nothing promises that a replica misses its leader before a participant does |
| The back offices no longer give up a cancellation at a twin that does not know the instruction | Yes: more cancellations go through, and the checks are the same. But the reason given, that a real client passes `min_offset`, held only within one process. `harbourline instructions cancel` could not, and now has `--min-offset` |
| Three members in four sent through a relay, in every seed | **No.** Relaying is off by default, and the way that is on had kept a quarter of its links. The gate's seeds all send straight again, and relaying has 667 of its own |
| A replica's calls now open with their purpose, and then its address | **No**, though the test was untouched. `a_member_is_not_heard_as_a_replica` still sent the old bytes, which even a replica would have been hung up on. Its control failed in the first run of the whole suite. It now sends the same bytes as member and as replica, and tries to open a relay's trunk too |
| The thief of old keys waits for its stream to begin (`4b0d846`) | Yes. Reading its note now has one time limit in all, where each event had its own |
| Back offices that hand an id in by several ways need not settle it, nor by one time | Yes. Only the seeds from 5,000,000,000 on have them |

Three things had never been as strict as they looked.

- **The test of an altered contract waited for any comparison.** A node that has just started lists only the peers that it has heard
  from, so the test failed when the cash issuer's statement came first. For the same reason, it could pass the mended disk without having
  compared the bonds. It now waits for all of the party's accounts (`a714bff`). Two readers found that cause, each alone.
- **None of the eleven kept seeds that once halted a mediator still leaves one behind**, nor did any at `4c51ed4`. They are ordinary
  runs now. That bug is held by the governed seeds, and by `a_mediator_that_the_log_has_left_behind_starts_afresh_and_decides`.
- In the governed seeds whose consortium grows, `UNKNOWN_PARTY` and `UNKNOWN_INSTRUMENT` are excused for the whole run, and not only
  until the addition. A node that kept saying so would be caught only by the waits and comparisons at the end. That is left as it is.

The set-up of the API's tests now grants a mandate again after `NOT_READY` or `UNAVAILABLE`, which an overloaded machine had caused.
The fault tests in the other programs still try once.

The floods are as strict as they were, and as frail. On 2 cores that they shared with a load average of 130, one of the three failed
with `NODE_SILENT`, the mediators having gone unheard. On all cores of the same machine they passed. That is still not mended.

`five_sequencers_order_trades_with_two_away` failed once, at a load average of about 150: the three replicas that were left took 3.5 s
to elect a leader, and no trade got through before the fault ended. No guarantee broke. Overload stretches elections by design, but
the logs do not show that this was the cause. At a load of 20 to 70 its trace stopped commits for 0.42 to 0.70 s in six runs, and for 0.39 to 0.48 s
at `4c51ed4`. The test is unchanged, and nothing was mended.

## A third review, by somebody who wrote none of it

It read the second review's own changes, and those that came after. Two replacements proved less than what they replaced.

| Change | Was the old test wrong? | As strict? |
| --- | --- | --- |
| The altered contract waits for every account (`a714bff`) | Yes. A process is only said to know what it has compared since it started | Stricter |
| It puts the row back by hand, where it had restored a backup (before `f0ebc44`) | Only in part. Not every backup can cure it, but the failure showed [a real limit](../reconciling-from-the-disk.md#what-the-tests-found), which was written down and not mended | **No.** Nothing tested the remedy that operators are given. `a_backup_from_before_a_contract_was_altered_clears_the_alarm` now does |
| The race of a trade and an attempt became two tests (`3699cf7`) | It was out of date: an honest node no longer sends a trade under an id that its party has claimed | **No.** Neither has both undecided in the log at once, or looks at both sides. `of_a_trade_and_an_attempt_in_flight_together_only_an_attempt_that_is_first_settles` does, with a hostile coordinator. The nodes passed it unchanged |
| Cancelling what has expired is no longer `TOO_LATE` (`3699cf7`) | Yes. That was promised only if a trade got there first | Yes. It also demands that the state stays expired, and `cancelled_after_the_request.txt` still demands `TOO_LATE` |
| Back offices that hand an id in by several ways (`3699cf7`) | Nothing was replaced | Yes, the older seeds draw and demand what they did. But the second review was wrong that every seed gained a check: only those ids are watched for being over, and they are not held to a settle-by time |
| The API's tests grant a mandate again (`988593d`) | Yes. Both codes invite a retry | Yes, in what they assert. Some of them do kill or pause nodes, but none grants after that. They no longer notice an election during their set-up |
| Relaying has seeds of its own (`5525534`) | Yes, it had thinned out the default | Stricter |
| A member forges a replica's calls as they now are (`b98c789`) | Yes. Its bytes were no replica's any more | Stricter |
| The thief waits for its stream (`4b0d846`) | Yes. A stream that starts at the head need not have an earlier note | Stricter |
| The browser's driver is started again (`a3e3476`) | It failed before it reached the product | Yes |

The other changes to fault tests since `4c51ed4` are renames, shared helpers with the same limits, and new tests.

**Two failures are still only recorded**: the floods on 2 busy cores, and the slow election of five sequencers (`f5a3217`).
Neither test was loosened, and neither cause was mended. That they passed on a quieter machine does not explain them.
Both causes were [found and mended later](../starved-machines.md).
