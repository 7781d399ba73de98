# Bug 1142: the simulator forbade what the fix of 628 requires

**How it showed.** Seed 31000000059 failed, because a sequencer ended with `LOG_ABANDONED`.

**What caused it.** A leader synced an entry, and all lost power. An old copy of its disk lacked that entry, so the cold start went on without it. A later fault put back a copy that had it.
That is the disk which [628](628-an-unmarked-commit-is-overwritten.md#the-last-24-entries) turns away on purpose, as the manual says and a test demands. The simulator allowed that only in its disasters.

**How it was fixed.** It now also allows it if the disk has an entry that an earlier fault took from it, since its replica was last ready, and the log has begun another run without that entry.
The operator then empties the disk, and every guarantee must still hold. The seeds and the faults are unchanged. This is one more exemption, and the alternative was to refill such a disk, which brings 628 back.
[1192](1192-an-old-copy-of-a-deposed-leader-is-turned-away.md), where a leader had overwritten the entry, is meant to remain a breach.
