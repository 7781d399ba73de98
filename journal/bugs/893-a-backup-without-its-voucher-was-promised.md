# Bug 893: a backup was promised although its voucher had been refused

**How it showed.** The journal of [bug 680](680-a-backup-under-way-got-no-voucher.md) admitted it, and a test then showed it. A seed awaited its announcement, and the object store took a backup's catalog with the last of its room.
The node promised that backup, so the log could be pruned past the last one that had a voucher. If the node then lost its disk, it waited for its operator after the rotation.

**What caused it.** The voucher was stored after the catalog, and a node that is refused room [promises its last backup](305-archive-crowds-out-backups.md) whatever was refused.

**How it was fixed.** The voucher is stored before the catalog too (`backup/src/vault.rs`), so a store that fills between the two is left with the earlier backup, which is promised as before.
A seed can still be added while the catalog is on its way. If that voucher is refused, the node promises nothing until it has been stored (`Writer::lacks_voucher`).

**Which test shows it.** `no_backup_is_promised_whose_voucher_has_been_refused`, in `backup/tests/promises/keeping.rs`, failed without the fix. It tries both moments, and a restart.

**What it cost.** One more read of the seed file for each backup, and one more empty put while a seed awaits its announcement. A node that has no voucher in the store for its last backup when it starts, and is refused even an empty object,
holds up pruning until there is room. That is so even if `keys/vouchers` has one.

**A second reader** followed a voucher whose catalog is then refused, a catalog that lands late, and a restart, by reading, and found no backup promised without its voucher.
