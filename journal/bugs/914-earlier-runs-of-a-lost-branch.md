# Bug 914: the earlier runs of a lost branch were not given up

It was a part of [810](810-a-branch-that-was-started-twice.md).

**How it showed.** Old disks went on unnoticed and were started again, and a position of theirs then proved the fork. A client that had read to the end was sent back far enough.
One that had stopped in the first run was told nothing, if that run had had slow clocks, or the real disks had run again in between.

**What caused it.** The order's range and its doubt began where the position's own run did. A position says nothing of where the earlier runs lay.

**How it was fixed.** It does say whether any of them began in the past. If one did, or one of the log's has, and the place of the fork is unknown, all that the log has since the last offset which both must have is in doubt (`replica/rivals.rs`).
With right clocks an earlier run lies in a gap of the log, and the fix of [913](913-a-deposed-leaders-offsets-are-never-in-doubt.md) lists those.

**Which tests show it.** `a_slow_run_is_in_doubt_although_its_branch_has_been_started_again` and `a_run_in_an_earlier_gap_of_the_log_is_given_up_too`, in `sequencer/src/tests/forks.rs`, failed without the fix.

**What it cost.** With a slow clock, a branch that was started twice, and no note of it in the store, every offset since the ledger's beginning is in doubt. Keys alone then prove no receipt from before the order.
