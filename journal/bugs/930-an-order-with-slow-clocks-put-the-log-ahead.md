# Bug 930: an order with slow clocks put the log ten seconds ahead

**How it showed.** At `f33c1c04`, the simulator's seeds 9580000234, 9580000624, 57080001008 and 9080000765 failed. Right after `resume-log`, the log's time was seconds ahead of the true time, so deadlines would have passed early.

**What caused it.** Since the fix of [899](899-a-repetition-revoked-a-later-grant.md), every resumed log goes on at least ten seconds after its end, and the order waits for the clocks to get there.
It did not wait if most clocks were behind the end itself, since that could take hours. The log then jumped by ten seconds that had not passed. An order that went on from the archive had always done so.

**How it was fixed.** With such clocks, the order waits until the replica has been halted for ten seconds by its monotonic clock. The log's end is at least as old as the halt.

**Which test shows it.** `an_order_with_slow_clocks_does_not_put_the_log_ahead_of_the_true_time`, in `sequencer/src/tests/resumption.rs`. Without the fix, the log was 9.3 s ahead.

**What it cost.** With slow clocks too, `resume-log` now waits for up to ten seconds, and again if that replica restarts. If the clocks pass the log's end meanwhile, it waits for them as usual, which makes twenty seconds at most.

**A second reader** followed the wait across repeated surveys, a restart, a second order, and clocks that pass the log's end meanwhile, by reading, and found no lost data, wrong answer or endless wait.
