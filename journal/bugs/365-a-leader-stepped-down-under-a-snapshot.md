# Bug 365: a leader stepped down while its only follower took a snapshot

**How it showed.** One of three replicas was down, and the other follower needed a snapshot over a slow link. The leader stepped down every few seconds, and each new term sent the snapshot again. On the cores, a recovery of 39 s did not end within 900 s.

**What caused it.** The fix of 380 counted a peer that is not heard as one that might elect another leader, although it may be down.

**How it was fixed.** Such a peer does not count while a follower that is heard is catching up from a snapshot, unless the leader's own disk hangs.

**Which test shows it.** `a_leader_stays_while_its_only_follower_takes_a_slow_snapshot`, which failed before the fix.

**What it cost.** Three faults at once brought 380's halt back: a leader that lost large packets, a cut link to one follower, and a snapshot for the other. That was [386](386-a-leader-stayed-for-snapshots-that-never-arrived.md).
