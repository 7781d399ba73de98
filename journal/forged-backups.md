# Forged backups

> This decision has been partly replaced by the fix of [bug 314](bugs/314-routine-rotation-strands-a-wiped-node.md).

**After a rotation, a node restores only a chain that ends in a piece under the announced keys. If there is none it waits, until its
operator names the backup to trust.**

## The problem

A restore took the backup with the latest offset that opened under *any* of the member's seeds. So a thief with the old seed and the object
store could plant one, before the rotation or after it, and wait for a disk to be lost. On real processes, a node that held 50 EUR came back
ready with 0.

## Options

Only the last was built (`dbcf4a2`). The others were argued.

| | why, or why not |
| --- | --- |
| Refuse old keys only for backups whose offset is past the rotation | The forger chooses the offset |
| Take a full backup under the new keys | It takes minutes for a large node, with nothing to restore meanwhile. One piece is enough, since each names its parent's hash |
| Put each backup's hash in the log | Until the rotation the thief writes to the log as the member, too |
| Trust the newest seed in the file, without asking the log | New keys are to do nothing until they are announced, and a twin may not have them yet |
| **Ask the log which keys are announced, and require the last piece to be under them** | A running node stores that piece as it reads the rotation, and `govern rotate-keys` waits for it. A node that never made new keys asks nothing |

A piece's name now has the number of rotations, so that a restore need not open every old backup to find that it trusts none. A backup under
later keys outranks any under earlier ones, so a forgery with an offset far ahead no longer stops old chains from being deleted.

The command first waited for a backup whose *offset* had passed the rotation, for five seconds, and then reported success whatever it had seen. On a busy machine
a test lost the disk straight afterwards, and the node rightly asked for its operator. The likeliest cause is that the command did not wait for a node that was not ready, and a rotation makes
a node reconnect, so that it is not ready for some 3 ms. A slow backup would do the same, and so would one that was begun under the old keys and reached past the rotation.
A node now reports which keys its newest backup is under. The command waits up to 30 s for that, and warns if it does not see it.

## The price

If the disk is lost before the node has read the rotation, nothing tells its last backup from a forgery: both were made by somebody with the
old seed. That is also so after a routine rotation, since a node cannot know that nobody stole anything. It waits with `BACKUP_UNVOUCHED`, and
[an operator decides](../docs/operate/recovery.md#after-a-rotation). The simulator plays that operator.

## False promises

A thief can also tell the sequencer that backups exist. The leader kept that word after the rotation, and went on pruning up to it. It now
forgets it. Before the rotation the thief *is* the member, and can delete the backups too. A node that then lacks both log and backup waits, and says so.

## A row that was altered on the disk

We had left as known that a full backup can copy an altered row. We flipped bits at about 40 places in a store's table and write-ahead files. Every scan
gave the true rows, an earlier state, or `STORE_DAMAGED`, and a backup that meets the last ends in a restore. So a damaged disk gives no wrong
backup. It takes a write with valid checksums, which reconciliation is there to find. Nothing was changed.

```sh
cargo test --workspace --test governance forged_backups
cargo test --workspace --lib a_promise_of_backups
cargo test --workspace --test bit_rot
```

## Who vouches for which backup

A running node also *vouches* for each of its backups with the seeds that `new-keys` has added and governance has yet to announce, which a thief with the old ones cannot do. A backup with a voucher from the announced keys
is taken too. `new-keys` itself vouches for the backups that the node's disk names as its own, in the file `keys/vouchers`. That needs neither a running node nor the object store,
but on a machine with a bundle, give it the `node.toml` in the data folder. Keep that file with the seed.
If the node's `backup` table has `records_last_backup = true`, it writes `keys/last-backup` with each backup. Neither then vouches for a backup in its own folder that it was only restored from, unless that file names it.
`init` leaves that out of a bundle, to which no node writes. Such a node counts the backup that it was restored from as its own, and so does any node that has restored its twin's. Add the setting if the node may write to its `keys` folder, and that outlasts the data disk.
Once a node has read a rotation, it also vouches for the earlier backups that it has made. It needs one of those if the log is resumed from before the rotation.
Each catalog of format 5 lists those before it, so a node that counts a restored backup as its own inherits that list.
