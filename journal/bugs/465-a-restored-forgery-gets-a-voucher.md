# Bug 465: a forged backup that a node was restored from gets a voucher

**How it showed.** In the test of the backups, a node restored a thief's forgery while the stolen keys still counted, and then read the rotation. Its later backups were given up with their history.
A restore under the new keys then took the forgery, with no word from an operator. Without the fix of [398](398-a-replayed-rotation-strands-a-member.md) it did not.

**What caused it.** The writer took the catalog that its store's label names for its own, also if the store was only restored from that.

**How it was fixed.** After a rotation it vouches only for catalogs that the store has made, as `new-keys` does. A running node that had been given its next seed still vouched with that for the backup that it was restored from.
It now does so only if its own record, which [bug 376](376-rotation-strands-a-node-that-has-just-been-restored.md) added, names that backup. So no key vouched for a catalog that the replica had not made, until the fix of 763, which is described below.

**Which tests show it.** `a_forgery_that_a_node_was_only_restored_from_gets_no_voucher_after_a_rotation` and `a_forgery_that_a_node_was_only_restored_from_gets_no_voucher_from_its_next_keys`,
in `backup/tests/promises/main.rs`, each met the forgery before its fix.

**What it cost.** A node that was restored from a backup of which it has no record, and has made none since, falls back after a rotation on a twin's, or needs the whole log or `vouch_for`.

**What no fix can reach.** A node that has restored a forgery while the stolen keys still counted runs on the forged books, and its own later backups hold them too. On a new machine a node has nothing but its keys, the object store and the log.
Until the rotation the thief has the same keys, and so can store, send and have pruned whatever the real node could. So for each forgery there is an honest past that leaves just the same behind, and in that one the node must
restore the backup, serve, and outlive a routine rotation. Only others' books can tell the two apart, so [reconcile](../../docs/integrate/reconciliation.md) a node that was restored while its keys were in other hands.

A thief can bring such a later backup about at will, with any envelope, or by storing the forgery under another replica's number. So [a node without a record](376-rotation-strands-a-node-that-has-just-been-restored.md#a-node-that-runs-from-a-bundle) now takes one at once, which a second reader judged to give a thief nothing new.
Since [763](763-a-rotation-during-a-restore-strands-a-node.md) it adopts the restored backup instead, as does a node that has restored its twin's.
A forgery that the node has not restored before the rotation still gets no voucher.
