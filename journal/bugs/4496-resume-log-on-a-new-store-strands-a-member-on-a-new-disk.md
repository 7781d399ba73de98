# 4496: resume-log on a new store strands a member on a new disk

**Who found it.** It was left by the fix of [3922](3922-members-were-stranded-by-a-sequencer-that-had-been-down.md), and a model-run test of such remainders showed it.

**How it shows.** A member was restored on a new disk while a sequencer was down. The other sequencers' disks and the object store were then lost, and that member waited with `BACKUP_DAMAGED`. A disk that had filled was not tried.

**The cause.** All its earlier states lie beyond the surviving log's end.

**This bug is open.** The entry of 3922 has what was tried, and [a later entry](../rewinding-a-stranded-node.md) what a rewind would take.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
