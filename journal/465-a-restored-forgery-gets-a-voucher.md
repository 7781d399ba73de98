# Bug 465: a forged backup that a node was restored from gets a voucher

**How it showed.** In the test of the backups, a node restored a thief's forgery while the stolen keys still counted, and then read the rotation. Its later backups were given up with their history.
A restore under the new keys then took the forgery, with no word from an operator. Without the fix of [398](398-a-replayed-rotation-strands-a-member.md) it did not.

**What caused it.** The writer took the catalog that its store's label names for its own, also if the store was only restored from that.

**How it was fixed.** After a rotation it vouches only for catalogs that the store has made, as `new-keys` does.

**What is left.** A running node that has been given its next seed still vouches with that for the backup that it was restored from, until it makes another. To refuse would strand it, as in
[376](376-rotation-strands-a-node-that-has-just-been-restored.md). The thief gains little, since that node already runs on the forged state, and its own backups hold that too.

**Which tests show it.** `a_forgery_that_a_node_was_only_restored_from_gets_no_voucher_after_a_rotation`, in `backup/tests/promises/main.rs`, met the forgery before the fix.
`a_forgery_that_a_node_was_only_restored_from_gets_no_voucher_from_its_next_keys` shows what is left, and is expected to fail.

**What it cost.** In the case of 398, a node whose last backup before the lost history is one that it was restored from falls back on a twin's, or needs the whole log or `vouch_for`.
