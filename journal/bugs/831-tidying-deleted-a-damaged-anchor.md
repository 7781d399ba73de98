# Bug 831: tidying deleted an anchor whose catalog was damaged

**How it showed.** The second reader of [700](700-a-damaged-backup-became-the-anchor.md) saw it in the code, and a test of the backups then showed it. The anchor's catalog was damaged, and the node reported that.
The operator put the object back a little later, as the documents ask. When the log was then taken to go on from the archive's end, the member had nothing to restore.

**What caused it.** The tidying keeps the parts that the catalogs name. One that did not open named none, so it was deleted although it was pinned, and so were its parts. A missing one lost its parts in the same way.

**How it was fixed.** A pinned catalog now stays however it is damaged (`backup/src/retention.rs`). So do all the parts that the folder had when the tidying first met the damage, or found the anchor's catalog missing, since it may name any of them.
Later parts are tidied as usual, so the folder does not keep growing. All of it goes once the anchor has moved on.

**Which tests show it.** `an_anchor_whose_catalog_is_damaged_is_whole_again_once_that_is_put_back`, in `backup/tests/promises/keeping.rs`, failed without the fix.
`a_damaged_anchor_keeps_no_later_part_and_goes_once_it_has_been_replaced` checks the bound.

**What it cost.** While a pinned catalog is damaged, the folder may take twice its usual room, and more after each restart.

## A catalog that is missing at a start

A replica that starts knows its backups from a listing. If the anchor's catalog was missing then, it knew of no such anchor, and the first fix did not keep its parts. Nor did it keep the catalog once that was put back.

Now every part that it may name stays, and every catalog that may be the anchor, until the replica has an anchor that it can be sure of ([832](832-a-late-deletion-takes-the-anchor.md#after-a-restart)).
`an_anchor_whose_catalog_is_missing_at_a_start_is_whole_again_once_that_is_put_back` failed without that. The cost is the room of the parts that no catalog names, for that long.
The node still did not report such a catalog, and deleted its vouchers. That was [bug 925](925-a-missing-anchor-is-not-reported-after-a-start.md).
