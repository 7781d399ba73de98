# 4497: resume-log on a new store and an old disk strands all members

**Who found it.** It was left by the fix of [3922](3922-members-were-stranded-by-a-sequencer-that-had-been-down.md), and a model-run test of such remainders showed it.

**How it shows.** Only a copy of one sequencer's disk, 20 s old, outlasted the log and the object store. After `resume-log`, every member waited with `BACKUP_DAMAGED`.

**The cause.** A member keeps earlier states only for where each sequencer's log ends now.

**This bug is open.** The entry of 3922 has what was tried, and [a later entry](../rewinding-a-stranded-node.md) what a rewind would take.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
