# Bug 832: a deletion that lands late takes the anchor

**It is fixed for a node that keeps running. The bug stays open for [one that restarts](#what-is-left).**

**How it showed.** The journal of [602](602-a-full-archive-stayed-full.md) named the risk, and a test of the backups then showed it. The deletion of a catalog beyond the archive's end timed out. The archive reached that backup, which was still there and sound, so it became the anchor,
and the one before it was deleted. The store then carried the first deletion out. When the log was taken to go on from the archive's end, the member had nothing to restore.

**What caused it.** The replica took a deletion that had failed for one that would never happen.

**How it was fixed.** It remembers each catalog whose deletion has failed, for as long as that is listed, and never names one as its anchor (`Anchors::rule_out`).
Parts need no such care, since none is deleted until the store has confirmed the deletion of the catalogs that name it.

**Which test shows it.** `a_backup_whose_deletion_has_timed_out_is_not_named_as_the_anchor`, in `backup/tests/promises/keeping.rs`, failed without the fix.

**What it cost.** The anchor waits for the next backup that the archive reaches.

## What is left

A node that restarts has forgotten what it asked for. The deletion must then stay under way until the node has caught up, read that backup back and named it.
It does harm only if the sequencers lose their disks before the anchor moves again, and the node reports `BACKUP_DAMAGED` meanwhile.
`nor_is_one_whose_deletion_was_asked_for_before_a_restart` shows it, and is expected to fail.

Two remedies were weighed, and neither was built. A note in the object store before each deletion cannot be written when the store is full, which is when deleting matters most.
A note on the node's disk has the same fault when that is full, and is lost with the disk.
