# Bug 1460: the ledger's time leapt to clocks that were all wrong

**How it showed.** At `9b7701c5`, the simulator's seed 1000000641 had the log's time jump by 32.6 s within 2.5 s. Whatever was in flight would have expired.

**What caused it.** The story had two jumps of clocks, a wiped leader and a replica that stuttered, and the first guesses were a stale reading of the wiped leader's clock, and its lease. Both were wrong.
A debugger's print of each reading showed that two clocks had been 29.4 and 49.9 s ahead, and the third far behind. That one then stepped to 150.8 s ahead.
So every clock was ahead of the log, and the leader took that for [a suspension](291-time-stays-behind-after-a-suspension.md). A gap of under five minutes was made up without asking the members, whose clocks were right.

That was the stated cost of the fix of bug 291, and the simulator allows it. It caught this run by luck: no entry was committed for 2.1 s after the jump, in which steering added 21 ms, where its check has 20 ms to spare.

| option | verdict |
| --- | --- |
| allow for the steering in the check | It hides a real fault. One bad time server for all sequencers would still end every deadline early. |
| ask the members to agree, as for a long gap (argued) | A single member that is up, or members whose clocks are a minute slow, could then keep an ended mandate alive after a real suspension. A late expiry is worse than an early one. |
| jump only if every clock has been seen to step (argued) | It cures this seed, and not the bad time server. |
| let most of all the participants veto the jump (built) | Chosen. |

**How it was fixed.** The leader asks the members about a short gap too. It keeps the log's time only if most of all the participants show that time, to within half the gap, on every node that is heard.
A clock that shows some third time is no veto. Participants that are silent for 3 s are none either, and the leader waits for them only while they could decide it.

**What it costs.** After a short suspension the log waits for half the participants to say the time, which each does every second. If most participants were suspended too, and their clocks have yet to be set, expiries are late until then, as they were after a long one.

**What stays.** The log is still steered towards the sequencers' clocks at one per cent, and a cold start still goes by them for up to two hours. Both are stated limits, since members must never choose the time.

**Which tests show it.** In `sequencer/src/tests/leaps.rs`, `time_does_not_leap_to_wrong_clocks_while_most_participants_keep_the_logs_time` is 30 s ahead without the fix.
`a_short_suspension_is_made_up_unless_most_of_all_participants_have_missed_it` holds the other side. The simulator's check is unchanged.
