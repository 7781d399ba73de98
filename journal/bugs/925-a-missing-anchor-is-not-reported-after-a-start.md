# Bug 925: an anchor whose catalog was missing at a start was not reported

It was left over from [831](831-tidying-deleted-a-damaged-anchor.md).

**How it showed.** In a test of the backups, something other than the node deleted the catalog of its anchor, while the archive was behind its later backups. A node that was running logged `BACKUP_DAMAGED`, but one that started afterwards did not.
Either deleted that catalog's vouchers, so after a rotation an operator had to vouch for the one that was put back.

**What caused it.** A replica that starts knows its backups from a listing, which does not show what is missing.

**How it was fixed.** Each catalog records how far the anchor covered the log. The node deletes that anchor only for a later one within the archive, so some backup must lie between the record and the archive's end.
If none is listed, it logs `BACKUP_DAMAGED` with those two offsets, until the catalog is put back or the archive reaches another backup (`look_for_recorded`, in `backup/src/anchor.rs`). The vouchers of a pinned backup now stay, even if its catalog is missing.

**Which tests show it.** `an_anchor_whose_catalog_is_missing_at_a_start_is_reported` and the test after it, in `backup/tests/promises/keeping.rs`, failed without the fix.
`no_anchor_is_reported_missing_while_nothing_but_the_replica_deletes` looks for false reports, through restarts and old disks. It has not been staged on real processes.

**What it cost.** One more listing of the catalogs with each backup, while the anchor is missing. By reading, a sequencer that names an earlier end of the archive than it once did can cause a false report for that long. No format changed.

**What is left.** The record can lag, which is [bug 928](928-an-anchor-that-no-catalog-records.md).
