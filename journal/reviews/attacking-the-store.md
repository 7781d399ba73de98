# Attacking the store and its backups

The participant's own store and its lazy restore came in with `49d0ea4` and `1bcfd08`. Somebody who had not written them then read them, and tried
to get a wrong answer or a loss. No wrong answer was found. Six faults were, all in backups and restores, and each has a test that failed before its fix.

## What broke

| fault | cause | fix |
| --- | --- | --- |
| A node restored for ever, and never said what it waited for. It took a store over 64 MiB, a damaged part that is fetched late, and a sound backup that is older than the log | The thorough restore fell back on the old backup, and that ended the distrust. `LOG_PRUNED` then led to a lazy restore of the damaged one | The distrust lasts until a restore meets no damage. The node then waits with `BACKUP_DAMAGED` |
| Rows from after a rotation could be stored under the retired key, where they stayed | A turn takes its keys first, and its snapshot only after several requests to the object store. It stored one table at once | The turn that takes the snapshot stores nothing, so the keys are always the later of the two |
| A node promised backups that lacked parts, and deleted older ones, even just after it had found one part missing | Only the scrub looked, at two parts a backup, although every eighth backup lists them all | That listing is checked before anything is deleted, and any damage leads to another |
| A newest catalog of zero bytes stopped backups for good | It was probed with a range. A range that an object lacks fails just as an absent object store does | The probe asks for no range |
| A part that was cut short during a lazy restore read as an absent object store | The same | When a range fails, the object's size is compared with the catalog's |
| A replica that restarted during a restore or a replay gave up its hold, if its store took over a second to open | Until then it was taken to need nothing | Its need is unknown until then, and the hold is left as it is |

Only the first was shown on real processes. The others were shown on the backup crate, with the shell's part played by the test.

Two other fixes were argued, and not built. Reading the keys again inside a turn would put the registry into the backup crate, whereas one more turn
costs a pause of 50 ms at most. Making every restore after the first thorough is simpler, but would slow a node's later restores for as long as it runs.

## What held

- **Races and a failing disk.** Four threads write, sync, merge and read, on a disk that reports one operation in 101 as failed. Every snapshot and
  every simulated loss of power showed a whole prefix of the writes, with all that had been synced. That test is kept.
- By reading alone: the order of syncs and renames for tables, manifests and restored folders; the removal of tables that a snapshot or a later run still has;
  deletions, which only a merge with the oldest run drops; filters, which get every key before their section closes; and the participant's reads, none of
  which turns an error of the store into an absent row.
- The nonce is fixed, but the cipher is AES-GCM-SIV, and each page's context holds its part and number. So a repeat shows only that a page was stored again.

## What is left

This was seen by reading, and not reproduced. A read that fails with an I/O error, as from a bad sector, counts as a disk that is unavailable and not as damage. The node retries until its disk is replaced or emptied.

## To run it again

```sh
cargo test --workspace --test promises --test threads
cargo test --workspace --test recovery shows_late
```
