# Bug 314: a routine rotation stranded a node that then lost its disk

**How it showed.** A node had had its new seed for many backups. It was frozen while the rotation was announced, lost its disk, and then waited for an operator with `BACKUP_UNVOUCHED`.

**What caused it.** Only a catalog under the announced keys was trusted, and a node made one only after it had read the rotation. `rotate-keys` also stopped waiting for that after 5 s in which no replica was ready.

**How it was fixed.** A node reads its seed file before each backup. For each seed there that has not been announced, up to four, it stores a *voucher* before it promises the backup: an empty object whose name has a hash of the catalog's name, keyed with that seed.
A restore trusts a catalog that has a voucher from the announced keys. A thief with the old seed cannot make one, and no rotation waits for one.
`rotate-keys` now waits the whole 30 s, unless every replica has refused its connections for 5 s.

That left a node which was frozen or down, or could not reach its object store, from `new-keys` until it lost its disk. So `new-keys`, and `rotate-keys` without `--to`, now read from the node's disk which backup it made last,
and add a voucher for that to `keys/vouchers`. They trust no more than the running node would, and nothing in the object store. They wait 10 s at most for a disk, and vouch for no backup that the disk was only restored from, unless [the node has a record of it](376-rotation-strands-a-node-that-has-just-been-restored.md).

A node whose disk was lost before the new seed was made still needs its operator, since nothing then tells its backups from a thief's. So does one that takes no backup after a `new-keys` which found none named on its disk.

**Which tests show it.** `a_node_that_loses_its_disk_before_it_reads_a_routine_rotation_comes_back_by_itself` runs on real processes. `a_backup_from_before_a_rotation_is_restored_only_if_the_new_keys_have_vouched_for_it` adds a forgery. This was seen to fail without the fix.
`new_keys_vouch_for_the_last_backup_that_the_nodes_disk_names_and_for_no_forgery` shows the second part, with the node down, the store away and a real forgery, and failed without it.

**What it cost.** One read of the seed file for each backup, and one empty object for each while a seed awaits its announcement. Rotating the keys of a frozen or unreachable node returns after 30 s and not 5. The rotation itself takes effect as soon as before.
