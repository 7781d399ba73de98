# Bug 501: the simulator judged only what a replica had applied

**How it showed.** The simulator promises that a majority has synced an entry by the time that any replica calls it committed. It never saw
[bug 101](101-a-head-taken-for-a-commit.md), which breaks just that.

**What caused it.** Its witness looked at the position that a replica had applied. A replica applies nothing that it has not synced itself, and by
then an entry that was committed too early is nearly always on a majority.

**How it was fixed.** After every poll the witness also judges Raft's own commit index. It does so until a run's disaster, in which most disks are lost
on purpose. From then on only the applied position is judged, as before.

**Which test shows it.** `every_guarantee_holds_under_every_kind_of_fault`. Whoever found the bug reports that 99 of its first 900 seeds fail
under this witness while bug 101 is there. With that bug fixed, all of its seeds pass.

**What it cost.** Nothing in production.
