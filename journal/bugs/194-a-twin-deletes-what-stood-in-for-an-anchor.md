# Bug 194: a twin deleted the backup that stood in for a replica's anchor

**How it showed.** It was found by reading the fixes of bugs 110 and 318 together, and reproduced with two replicas over an object store in memory. While the archive stood still, the member came to have no backup between the anchor
that it had promised and the archive's end. Had the sequencers then lost their disks, it would have had none to go back to.

**What caused it.** A replica that lacks room deletes its earlier backups, its anchor among them, once its twin has a later one within the archive. But the twin kept only its own anchor for certain, which may be earlier than either.

**How it was fixed.** A replica also pins its newest backup within the archive.

**Which test shows it.** `a_backup_within_the_archive_stays_once_a_twin_has_given_up_its_anchor_for_it` failed before the fix.

**What it cost.** A replica keeps up to one more backup while the archive is behind, and eight bytes of memory for each backup beyond the archive's end.
