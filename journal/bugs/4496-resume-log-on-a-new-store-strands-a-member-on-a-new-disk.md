# 4496: resume-log on a new store strands a member on a new disk

**Who found it.** It was left by the fix of [3922](3922-members-were-stranded-by-a-sequencer-that-had-been-down.md), and a model-run test of such remainders showed it.

**How it shows.** A member was restored on a new disk while a sequencer was down. The other sequencers' disks and the object store were then lost, and that member waited with `BACKUP_DAMAGED`. A disk that had filled was not tried.

**The cause.** All its earlier states lie beyond the surviving log's end.

**The fix.** The node [rewinds its store](../rewinding-a-stranded-node.md).

**Which test shows it.** Its script.
