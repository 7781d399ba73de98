# 3682: a burst waited for idle entries

**Who found it.** A test of the sequencer, once the fix of [3341](3341-copies-from-before-the-first-start-go-unnoticed.md) had moved its timing.

**How it showed.** On a quiet ledger, a small trade waited 251 ms behind its sender's large ones, where 250 are allowed.

**The cause.** A sender may put only a quarter of its window into one entry. The rest was held as if for a slow reader, and so did not call for the next entry. That came only after 50 idle milliseconds.

**The fix.** What is held for that reason is released as soon as the entry is closed.

**Which test shows it.** `a_burst_for_a_reader_that_lags_or_is_paused_delays_no_other_trade_and_arrives_once_in_order` failed without the fix.

**What was tried.** Telling the sender at once that it is blocked changed nothing, and was taken back.

**What it cost.** The entries of such a burst follow each other sooner. The window still bounds it.
