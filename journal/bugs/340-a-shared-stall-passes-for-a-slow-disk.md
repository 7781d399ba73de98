# Bug 340: a stall of all replicas passed for one slow disk

**How it showed.** The fix of [bug 102](102-replaced-sequencer-makes-a-second-majority.md) moved the first election by a few milliseconds, and `when_all_are_slow_nothing_moves` then failed. All replicas stalled
together for 40 ms in every 100, and the leader raised `SEQUENCER_SLOW`: "a sync takes 41 ms, against 1 ms at other replicas".

**What caused it.** The stalls kept falling within the leader's syncs, and between those of its followers.

**How it was fixed.** For this comparison, a replica's sync counts as at least as long as its stall.

**Which test shows it.** `when_all_are_slow_nothing_moves`, unchanged.

**What it cost.** Beside peers that stall, a disk must be twice as slow as their stalls to be noticed.
