# Bug 950: an object store that was busy counted as damaged

**How it showed.** The sequencers were started on old disks, and the store answered 503 for the newest leader's note. They passed over that note, an earlier leader's note vouched for the short log, and cash that had been paid was paid again.
Throttling alone also made pruning note a gap and delete the segment, and told readers that they had lost envelopes.

**What caused it.** The fixes of [111](111-an-unreadable-part-is-never-replaced.md) and [319](319-one-empty-segment-ends-pruning.md) called an object damaged after two or three failed reads, provided that the label could be read. But a store throttles by prefix, and a permission or a storage class belongs to one object. So a readable label proves nothing about the next object.

**The rule.** Only bytes that were read whole and fail their check are damaged. `shell::objects::read` returns the bytes, or that the store has no such object, or an `Unreadable`, which holds no bytes. In both the archive and the backups that is an ordinary error, so a caller that does not think about it fails and tries again.
A range beyond an object's end fails as any other read does, which is what led 319 astray. After a failed range the function now asks for the object's size.

**What the audit found.**

| reader | before | now |
| --- | --- | --- |
| leaders' notes | An unreadable note was left out, and so was a damaged one | The store vouches for nothing in either case. The notes that can be read still halt old disks. A running leader writes over a damaged note, and never over an unreadable one |
| segments, kept envelopes, markers, gaps | They counted as lost | The job fails, and `ARCHIVE_FAILING` names the object |
| the reading back of a new marker or kept object | A failure passed for a full store, so pruning deleted its reserve, and segments out of turn. My audit missed this. I found it while tracing a false gap in seed 52500200152 | Only a failed write counts as a refusal |
| the checkpoint and its registry | They were written over | They are left alone, and uploads go on |
| the label, and `rekey-archive` | A body that ended early without an error passed for the whole object | Its length is compared with the one announced |
| any 404 | It meant that the object was missing | One whose body gives another reason, such as a gateway's, is a failure |
| a listing of a directory | The library leaves out a file whose metadata cannot be read | `objects/listing.rs` fails instead, and the object server shares it |
| a restore | It took an earlier backup, or condemned a store that it had begun to use | It waits. Only a backup of the same offset may stand in |
| the tidying | It deleted a catalog that was unreadable twice | The catalog, and every part that it may name, stay until they would have gone unread |
| the next anchor | It was given up | It is tried again in each turn |
| copies of revocations | One was left out, and counted as lost | The reading fails, and is repeated |
| the object server | A failed look at a file passed for its absence, before a deletion and before labelling a bucket | Both refuse |
| `keys/vouchers`, `keys/last-backup` | A file that could not be read counted as empty | The restore waits |
| marks, holds, periods, vouchers | These are only listed, and a failed listing was already an error | No change |

**Options that lost.**

- Sorting errors by their status would have kept a bad sector as damage. But the object server reports a bad sector as a 500, and a share reports a timeout as `EIO`.
- Failing every job that meets an unreadable object is simpler. Then one bad sector in a marker stops all uploads, and the ledger with them, so the upload of a new segment no longer reads the marker.
- Failing the whole look at the archive's end would have silenced the notes that *can* be read. They now come back as `Outcome::PartialEnd`, which can object and cannot vouch.

**What it cost.** An object that is unreadable for good now needs an operator, who deletes it. Until then pruning stops at it, or a restore waits for it. A put that fails three times is still taken for a full store. Pruning then gives up its reserve and deletes what it had already found needless, so that loses nothing.

**Which tests show it.** `sequencer/src/tests/unreadable.rs`, the tests in `shell/src/objects/read.rs` and `listing.rs`, and those with "cannot be read" in their names in `backup/tests/promises/keeping.rs`. The simulator draws such failures from seed 52,500,000,000 on.
With the old rule put back, six of the sequencer's eight tests fail, and five of the backups'.

Four tests asserted the old rule, and were replaced by ones that forbid it: `a_marker_with_a_bad_sector_is_not_taken_for_a_store_that_is_away`, `a_segment_that_cannot_be_read_for_a_while_stays_until_an_anchor_covers_it`,
`a_restore_passes_over_a_backup_that_cannot_be_read` and `an_old_catalog_that_cannot_be_read_stops_no_backup_and_goes_only_if_that_lasts`.
