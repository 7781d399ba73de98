# 4220: earlier states left a restore no room

**Who found it.** An independent, model-run test of recent fixes.

**How it showed.** A damaged store took over half of its disk. Deleting `data/damaged` freed nothing, and the node never restored.

**The cause.** Since [3922](3922-members-were-stranded-by-a-sequencer-that-had-been-down.md), damage leaves the earlier states, which share its files. They went only after a restore.

**The fix.** They also go when the restore of a backup finds the disk full.

**Which test shows it.** The script 4220.

**What it cost.** As after any full disk, the node then has no state for a sequencer that is away.
