# 4497: resume-log on a new store and an old disk strands all members

**Who found it.** It was left by the fix of [3922](3922-members-were-stranded-by-a-sequencer-that-had-been-down.md), and a model-run test of such remainders showed it.

**How it shows.** Only a copy of one sequencer's disk, 20 s old, outlasted the log and the object store. After `resume-log`, every member waited with `BACKUP_DAMAGED`.

**The cause.** A member keeps earlier states only for where each sequencer's log ends now.

**The fix.** The node [rewinds its store](../rewinding-a-stranded-node.md).

**Which test shows it.** Its script.
