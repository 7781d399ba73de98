# Bug 763: a rotation during a restore stranded a node that had no record

**How it showed.** It is what the fix of [376](376-rotation-strands-a-node-that-has-just-been-restored.md) left, and it broke promise G10. A node that runs from a bundle was restored, and served while it fetched the rest, which takes long for a large store.
It was stopped in that time, had its keys rotated, and lost its disk again. It then waited with `BACKUP_UNVOUCHED` until its operator [named the backup](../../docs/operate/recovery.md#after-a-rotation). So did a node with a record that had restored its twin's backup.

**What caused it.** Keys vouched only for a backup that the node had made, and it made its first once it had every table.

**How it was fixed.** In those two cases no record could name the backup, and the node already stored the same books as a backup of its own once the restore had ended. It now *adopts* the restored backup at once (`Vault::adopts`), so `new-keys` vouches for that.
A node without a record no longer needs the extra backup, so that rule is gone. A node with a record still vouches for no backup in its own folder that the record does not name, as [465](465-a-restored-forgery-gets-a-voucher.md) requires.

Two other remedies were not built:

- The node could store a catalog of its own before it serves. That lets the same books outlast the rotation, and fails for a twin's backup and for a full object store.
- It could refuse to serve until it has taken a backup. Every restore would then keep it down for the whole download, and a rotation in that time would still strand it.

**Which test shows it.** Both cases of `a_node_without_a_record_outlives_a_rotation_that_comes_before_its_restore_has_ended`, in `backup/tests/promises/main.rs`, failed without the fix. It also checks that a later forgery gets no voucher.

**What it cost.** If such a node restores a forgery while the stolen keys still count, those books outlast the rotation from the start of the restore, and not only from its end. That is why this remedy was refused at first.
But the thief chooses how large the forgery is, and so how soon the restore ends, and [the same past can be an honest one](465-a-restored-forgery-gets-a-voucher.md). As before, an operator who suspects a break-in wipes the disk before making new keys, and nothing is then vouched for.
A forgery that the node has not restored before the rotation still gets no voucher.

**A second reader** compared this with 465, by reading. A thief could already have any forgery outlast the rotation, by storing it under another replica's number, so nothing but the moment has changed.
The test of 376 no longer asserts that there is no voucher before the first backup, which is the very behaviour that was wrong. What it demands after the rotation is as before.
