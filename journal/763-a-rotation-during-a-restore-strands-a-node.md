# 763: a rotation during a restore strands a node that has no record

**This bug is open.** It is what the fix of [376](376-rotation-strands-a-node-that-has-just-been-restored.md) left, and it breaks promise G10. Nothing is lost, and nothing wrong is restored.

**How it shows.** A node that runs from a bundle is restored, and serves while it fetches the rest, which takes long for a large store. It is stopped in that time, has its keys rotated, and loses its disk again.
It then waits with `BACKUP_UNVOUCHED` until its operator [names the backup](../docs/recovery.md#after-a-rotation).

**What causes it.** Keys vouch only for a backup that the node has made, and it makes its first once it has every table.

**What could fix it.** It was among the README's limits, but remedies exist, and each has a price:

- The node could vouch for the backup that it was restored from. That was built and not kept, since a forgery would then outlast the rotation.
- It could store a catalog of its own before it serves, since a catalog needs only the tables' hashes. That would not cover a twin's backup, whose parts it must copy first. It was not built.
- It could refuse to serve until it has taken a backup. Every restore would then keep it down for the whole download, and for as long as the object store is full. It was not built.

A node with `records_last_backup` is spared if it restores the backup that its record names.

**Which test shows it.** `a_node_without_a_record_outlives_a_rotation_that_comes_before_its_restore_has_ended` in `backup/tests/promises/main.rs` is expected to fail.
