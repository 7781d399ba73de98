# Bug 111: a backup's object that could not be read was never replaced

**How it showed.** One part of a backup had a bad sector. The node met it again and again, cleared its alarm each time, and went on promising backups that needed the part.
When its disk was then lost, it could not be restored. With the bad sector in an old catalog, the node never took another backup.

**What caused it.** Only a missing object or a wrong hash counted as damage. Any error in reading was taken for an object store that was away.

**How it was fixed.** Every read of a catalog or a part now goes through `Vault::read`. If it fails twice, and the store's label can be read after each failure, the object is damaged.
A refusal of the node's credentials is not. The writer withdraws its promise, and stores the part again or does without it. It does not delete the object first, since the error may pass.
A restore passes over such a backup, as over any damaged one. An old catalog that cannot be read stops no backup. The first tidying that meets it deletes no part, and the next one deletes the catalog if it still cannot be read.

**Which tests show it.** `an_object_that_cannot_be_read_is_replaced_before_anything_more_is_promised`,
`an_old_catalog_that_cannot_be_read_stops_no_backup_and_goes_only_if_that_lasts` and `a_restore_passes_over_a_backup_that_cannot_be_read` failed before the fix.
`a_read_that_fails_for_a_while_costs_no_object` guards against deleting first.

**What it cost.** A read that fails is followed by up to three more requests. If a store fails the same read twice during a restore while it serves its label, the node begins
that restore again, and checks every part first. A node that restarts in the second between finding such a part and replacing it has to find it again.

**Since [950](950-a-busy-store-counted-as-damaged.md)** such an object is no longer called damaged. The writer still withdraws its promise and stores the table again, but a restore waits for it, and no catalog is deleted for it. Two of the tests above were replaced then.
