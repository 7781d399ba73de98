# Bug 382: a disk with a resumption that never took effect was not refused

**How it showed.** In a storm of disasters, the log was resumed from the archive, and the chosen disk was taken away before it was copied. The real disks came back and went on, and were resumed after a second disaster.
The first disk then turned up, and its replica waited for entries that it could never take, with no alarm.

**What caused it.** A returning disk was judged by its offsets alone, and these were all before the later resumption's. But its base had an id that the true log never had.

**How it was fixed.** A disk whose own resumption is not in the log counts as one that holds a history which was given up, so its replica ends with `LOG_ABANDONED`.

**Which test shows it.** `a_disk_with_a_resumption_that_never_took_effect_is_refused_after_a_later_one`, in the sequencer's crate. It failed before the fix.

**What it cost.** Nothing that we know of.
