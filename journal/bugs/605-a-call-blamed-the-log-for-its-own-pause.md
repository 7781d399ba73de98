# Bug 605: a waiting call blamed the log for its own node's pause

**How it showed.** The script of [bug 101](101-a-head-taken-for-a-commit.md) failed in a repeat of the outside check at `5b2be06`. A paused node woke, answered a waiting call with `UNAVAILABLE`, and then showed the trade as `PENDING`, while the other party had `ABORTED`.
Three seconds later both had `ABORTED`, so no outcome was contradicted. On a busy machine that happened in 10 of 30 runs, and in none of 30 at `ac11f11`.

**What caused it.** A call gives up when its node's offset has stood still for 3 s, and it counted the time in which the node itself did not run. So it could give up on waking, before the node had read anything.
The code was old. The script's pause lasts as long as an election after a restart of most sequencers, which seems to have grown past 3 s with the fixes for snapshots.

**How it was fixed.** A gap of more than 2 s between two steps of a call counts as a quarter of a second (`participant/src/commands.rs`).

**Which tests show it.** `a_call_does_not_blame_the_log_for_its_own_nodes_pause` failed without the fix. The script of 101 is unchanged. On a calmer machine it held in 40 runs of 40 with the fix, and in 38 without.

**What it cost.** A node that wakes and really is cut off keeps a call for up to 3 s more.

**A second reader** found no fault, by reading. A call that had already stood still for nearly 3 s can still give up on waking, which is true of the log too.

**Another reader** found no gap that makes a call give up sooner than before, or never, by reading. The test was seen to fail with the fix taken out.
