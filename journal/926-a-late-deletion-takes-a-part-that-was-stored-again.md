# Bug 926: a deletion that lands late takes a part that has been stored again

**This bug is open.** It is what is left of [832](832-a-late-deletion-takes-the-anchor.md).

**How it shows.** A node finds a part of its backup damaged, and its deletion times out. It stores the part again, reads it back, and promises the backup. The object store then carries the deletion out, and that backup cannot be restored.
The node mends it from its disk when it next reads the part. So data is lost only if the disk is lost first, or if only the anchor needs the part by then and the sequencers lose their disks.

**What causes it.** A part is named for its contents, so the sound copy has the name that was to be deleted.

**What was considered.** Without the deletion, a listing after a restart would take the damaged part for sound. Not storing it again would leave the backup damaged for certain.
The copy would need a name of its own, which the catalogs would have to record. That has not been tried.

**Which test shows it.** `a_part_that_has_been_stored_again_outlasts_a_deletion_that_had_timed_out`, in `backup/tests/promises/keeping.rs`, is expected to fail.
