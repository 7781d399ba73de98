# Bug 942: after a resumption, a member with new keys waited for its operator

**How it showed.** Seed 58081000516 of the simulator failed, as the only one of 30,000 at `fe12ef6`. A member lost its disk, was restored, and had new keys. The log, which had been pruned, was then resumed from an offset before the backup that the member had restored.
The member set its store aside, as it should, and then waited for its operator to [name a backup](../../docs/operate/recovery.md#after-a-rotation).

**What caused it.** New keys vouch for the catalogs that the store's label names as the replica's own. A restore began that list again with the one restored catalog, so nothing vouched for the anchor before it.

**How it was fixed.** Each catalog carries the list, and a store that adopts a catalog inherits it (`Vault::label_for`). Three more cases of the kind went with it.

- A twin's catalogs were dropped from the list, so two replicas that had each restored the other's backup vouched for nothing earlier. They now stay.
- A replica that restores its twin's backup also inherits from the catalog that `keys/last-backup` names.
- A replica whose record named a later backup than the one that it could restore did not adopt that one. It does now, if the later one lists it.

A forgery that is restored but not adopted passes nothing on. One that is adopted can name other forgeries, but it has become the replica's books by then.

**How long the list is.** A name takes about 32 bytes. While a twin's hold stops the tidying, the whole list would make the catalogs' total size grow with the square of their number: some 200 MB after ten hours. So a catalog names those from the anchor on, and 16 before it.
Naming only the predecessor does not work, since the tidying deletes catalogs between the anchor and the newest.

**What is left.** A catalog of format 4 has no list. And a replica without a record that restores its twin's backup cannot tell its own earlier ones from forgeries. In both cases no backup will do, so the node [rewinds its own store](../rewinding-a-stranded-node.md). Only beyond its history, or from before format 7, does the operator still name one.

**Which tests show it.** The fix of [950](950-a-busy-store-counted-as-damaged.md) shifted the dice, and the seed then passed without this fix. `new_keys_vouch_for_the_backups_from_before_the_one_that_a_replica_was_restored_from` and the two tests after it, in `backup/tests/promises/main.rs`, stage the cause.

Its script in `checks/breaches` stages the second case on real processes: the node passes over the backups as `BACKUP_UNVOUCHED`, rewinds the store that it got from its twin, and serves.

**A second reading,** by a model that had not written the above, finds that it stands. The replica has the old seed and the object store, and so has a thief. Nothing else of its own is left, so no rule can accept its earlier catalog and refuse a forgery.
Adopting them all at the restore would be worse than adopting the restored one. That becomes the books at once, where reconciliation checks it, while an earlier forgery would lie unseen through the rotation. The case also needs a twin without an anchor of its own, since that is vouched for.
