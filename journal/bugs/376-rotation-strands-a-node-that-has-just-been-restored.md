# Bug 376: a rotation strands a node that has just been restored

**How it showed.** A node lost its disk, restored its backup, served, and was killed before it took another. Its keys were rotated as a routine, with its disk whole. It then lost that disk too,
and waited for an operator with `BACKUP_UNVOUCHED`. That breaks promise G10. If the node was only restarted at first, and not restored, it came back by itself.

**What caused it.** It is the case that [the fix of bug 314](314-routine-rotation-strands-a-wiped-node.md) left. `new-keys` vouched only for a backup that the node's disk had made, and not for one that it was restored from.
A thief with the old seed could have forged that one, and what told them apart went with the disk.

**How it was fixed.** Before it promises a backup, a node writes its name to `keys/last-backup`. A thief has a copy of that folder, and cannot write to the real one. A store that is restored from the backup which is named there
counts as having made it, so `new-keys` and the node vouch for it. Taking a backup at once after each restore was not built, since that would vouch for a forgery too, which is [bug 465](465-a-restored-forgery-gets-a-voucher.md).

**Which tests show it.** `new_keys_vouch_for_the_nodes_own_backup_that_it_has_just_been_restored_from` runs on real processes, and `a_backup_that_a_node_was_restored_from_gets_a_voucher_if_its_record_names_that` in memory.
Both failed without the fix. `checks/breaches/376-rotation-strands-a-node-that-has-just-been-restored.py` now holds.

**What it cost.** One small synced write for each backup. The record needs a `keys` folder that the node may write to, and that outlasts the disk. If that is read-only, or comes back from the safe, nothing tells the restored backup from a forgery
until the node has made another. That is among the README's limits, and an operator can then [name the backup](../../docs/operate/recovery.md#after-a-rotation).

**A second reader** found that the first version wrote the record into bundles too, to which no node may write. `a_replaced_machine_comes_back_by_itself_with_every_commit` failed for that, and `records_last_backup` is now off there.
The reader asked why `new-keys` does not vouch for that record when the disk is already lost. It was left so on purpose. An operator who suspects a break-in wipes the disk and keeps the keys, and only that operator knows whether the
intruder could write to them. A reading also followed the writer, the tidying and the restore for a way to a forgery after a rotation, and found none: a catalog's hashes fix each block that a restore fetches, whichever key it is under.

## A node that runs from a bundle

**How it showed.** Such a node keeps no record, unless its operator sets `records_last_backup`, so the bug was still open there. No other place will do: the data folder is lost with the disk, and a thief can write to the object store and to the log as the node can.

**How it was fixed.** A node without a record takes a backup of its own as soon as its restore has ended, whether or not anything has changed. That costs one catalog. The rule of [465](465-a-restored-forgery-gets-a-voucher.md) stands: no key vouches for a backup that the node has not made.

This was refused at first, because the new backup holds the same books as a forgery that the node may have restored. But it gives a thief nothing. Every node takes such a backup after it has restored a twin's, and the thief chooses whose name a forgery has.
That was tried in the test of the backups, before this fix: a node with a record restored a forgery in the folder of replica 9, and a restore under its next keys then had the forged books. It is the case of 465 that no fix can reach.

**Which tests show it.** `new_keys_vouch_for_that_backup_though_the_node_may_not_write_beside_its_seed` in `harbourline/tests/governance/forged_backups.rs` was an expected failure. It now also waits for the restore to end, and checks the balance.
It and what is now `a_node_without_a_record_vouches_for_the_backup_that_it_has_restored_and_for_no_later_forgery` in `backup/tests/promises/main.rs` failed without the fix.

**What it left.** A node serves before its restore has ended, and had no backup of its own until then. That was [bug 763](763-a-rotation-during-a-restore-strands-a-node.md), whose fix has replaced this one.
