# Bug 293: a slow leader on a calm ledger passed for overload

**How it showed.** The leader's links were made 60 ms late, and it handed over. For the next second, eight trades that had been sent with next to no time left were told `OVERLOADED_UNTIL_DEADLINE`, although no call had been held or refused. That broke promise I19. Nothing moved.
It came with the fix of [bug 209](209-expiry-said-under-overload.md), since which the first sign of an overload counts.

**What caused it.** The record does not say what that sign was, and the run could not be repeated. Two causes were found on the cores.

- A leader that made no entry for a quarter of a second took the few submissions that waited meanwhile for overload. It had their members shed new work, and marked them.
- A new leader took every sign from before its time as fresh, and dated it back. So one member's hiccup became an overload that had lasted, and counted for 4 s more.

**How it was fixed.** While fewer than 128 submissions of new work are waiting, a wait counts only up to the leader's last entry (`sequencer/src/replica/leader.rs`).
If the log stood still for less than 1.25 s, and fewer than three members have given signs, a new leader takes those signs at their true age (`overloads.rs`).

**Which tests show it.** `a_slow_leader_on_a_calm_ledger_is_no_overload` and `a_quick_change_of_leader_makes_no_lasting_overload_of_one_members_hiccup`, in `sequencer/src/tests/overload.rs`.
`checks/breaches/293-a-slow-leader-counts-as-an-overload.py` had failed in one run of four. It held in three of three with the fix, which is weak evidence.

**What it cost.** While the log pauses, new work is taken until 128 submissions are waiting, or its node has had no leader for 2 s.

**What it does not change.** A node whose API has had a queue for half a second is overloaded, [as documented](../../docs/integrate/instructions.md#overload), even if it turns no call away. On a busy machine that may have been the sign in this run.

**A second reader** saw the test of a slow leader fail with its part of the fix taken out, and found two siblings: [664](664-leaders-hand-an-overload-on.md), in a run of leaders, and [665](665-a-strangers-quota-and-a-slow-leader.md), with a stranger over its quota.
