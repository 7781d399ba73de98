# Bug 160: a follower that was behind deleted a checkpoint that it could not read

**How it showed.** It was found by reading, and then shown in a test. A follower whose log had yet to reach the archive's newest checkpoint could not read that for a while. It deleted it, and stored its own earlier one.
Had every disk been lost just then, the log would have gone on from the earlier one, and given up the backups on which members' anchors rest.

**What caused it.** The fix of [bug 321](321-damaged-marker-halts-the-ledger.md) took a damaged checkpoint beyond the replica's own log for a forged one.

**How it was fixed.** A checkpoint is stored after its segment. So a damaged one is now deleted only if it is also beyond the archive's last segment, and that segment can be read.

**Which test shows it.** `a_follower_that_is_behind_does_not_delete_a_checkpoint_that_it_cannot_read`, in `sequencer/src/tests/damage.rs`, which failed before the fix.

**What it cost.** One more listing, and only when there is such a checkpoint.

**A case that the fix missed.** With `archive_ms` at zero, pruning can take the last segment too, and the checkpoint was then deleted as before. The marker of what has been pruned now stands in for that segment.
A second reader found this, and `nor_does_it_once_every_segment_has_been_pruned` failed without it.
