# 4103: a closed statement depended on the journal of retractions

**Who found it.** A model-run reading of the fix of 3627.

**How it showed.** By the code, a trade that was cancelled in lost history became a fail of a closed day once the replica's journal had aged, or was lost with its disk. So it did at once if its deadline passed during the halt. Neither was run on real processes.

**The cause.** Only that journal had the first offset, and it was asked only about an instruction that had ended as cancelled.

**The fix.** From format 6 the node puts that offset in the resumed log, with the repetition and before it answers. Every replica then has it in its store, and it counts for any end but a settlement.

**Which test shows it.** `the_resumed_log_says_when_a_lost_history_first_cancelled_a_trade` failed without the fix.

**What it cost.** A notice and a small row for each lost cancellation, and one more trip through the log before the node votes again. Until `govern upgrade` the journal still decides.
