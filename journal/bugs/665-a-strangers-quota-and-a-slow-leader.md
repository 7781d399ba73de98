# Bug 665: a stranger over its quota made a slow leader pass for overload again

**How it showed.** It was found by attacking the fix of [bug 293](293-a-slow-leader-passed-for-overload.md). On the cores, one member had 300 submissions waiting for its quota when the leader's links became slow. Other members on a calm ledger were marked as overloaded.

**What caused it.** A pause of the leader is no overload while fewer than 128 submissions are waiting, and that count took in those that waited for a quota.

**How it was fixed.** It leaves them out (`sequencer/src/replica/leader.rs`).

**Which test shows it.** `work_that_waits_for_a_strangers_quota_makes_no_overload_of_a_slow_leader`, in `sequencer/src/tests/overload.rs`.

**What it cost.** Nothing.

**A second reader** found no fault, by reading. The test was seen to fail with the fix taken out.
