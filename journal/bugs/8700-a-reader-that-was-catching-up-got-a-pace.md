# 8700: a reader that was catching up got a pace

**How it showed.** On separate machines, a hiccup of half a second was followed by seconds of held and refused calls, while no thread was full.

**The causes.** Both take a reader that has just woken for a slow one.

- Its first report covers the time for which it stood still. So its speed seemed next to nothing, and its line many seconds long. It got a pace of that speed, just when it could have gone fastest.
- Each report with a lag of 400 ms halved the windows of its heavier senders, its own node's too. A reader that catches up reports after every 64 envelopes, so they were soon at 16. A window of 128 or less also brings a limit on the sender's rate.

**The fix.** A reader that has stood still for 200 ms may work on its line for 400 ms before it gets a pace. No window shrinks below a quarter of what its reader has earned, and a member's own does not shrink. The leader's windows bound a flood meanwhile, as before.

**What each part gains.** We counted how often nodes stopped a call or an attempt, by a sample of every hundredth. A held call is stopped at each try. A counterparty had 20 participants, six sequencers in three sites and six cores, which carry about 5,500 trades a second.
Each row is one run of 14 s on a quiet machine, of a trial on `08da22fd`. With *jitter*, the counterparty and every second participant stand still for up to 300 ms at random, for 29% of the time.

| form | jitter, at 2,800/s | pauses of 500, 500 and 300 ms, at 3,600/s | a pause of 1 s, at 4,000/s |
| --- | --- | --- | --- |
| before, in a run in which the machine was slower | 92,000, and 4,324 trades refused | 14,100 | 60,800, and 1,288 refused |
| before | 8,300 | 10,800 | 17,800 |
| the windows alone | 1,500 | 11,200 | 12,300 |
| those, and a level only after its queue has stood for 400 ms | 5,400 | 1,500 | 11,200 |
| that, with paces from 600 ms that aim at 200, and levels by the least of four delays | 1,100 | 0 | 11,300 |
| **the windows, the later level, and any pace only after 400 ms** | **0** | **0** | **0** |

Paces and limits made all of the stops but those of the first row and 800 of the second. Only the first row refused any trade, so this shows that the cause has gone, and not yet a gain in goodput.
A longer line as the threshold does not help after a long pause, since any line is long at a speed of nothing.

**The later level was left out.** Levels stopped next to nothing here without it. And in a surge to twice capacity, the three runs with it had no goodput for 3 to 4 s, where those without had none for 0 to 3 s.

**So was the later pace for a reader that has not stood still.** A true burst then got further into the log: in `a_burst_of_most_of_two_seconds_work_is_read_within_five` the last was read after 6.3 s, and not 4.3. Even 150 ms made it 5.4.
So the form that is in the product was not among the runs above.

**Which tests show it.** `a_pause_of_half_a_second_at_seven_tenths_of_capacity_brings_no_pace`, `a_fast_reader_that_catches_up_after_a_hiccup_leaves_its_senders_their_windows` and `a_reader_that_lags_keeps_its_window_for_what_it_sends_itself`.

**What it leaves.** Under a lasting excess a level still swings between nothing and 95%, and [its replacement](../one-window-one-queue-one-cut.md) is still a trial.
