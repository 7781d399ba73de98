# Bug 927: a part that had been deleted could be needed again

It was left over from [926](926-a-late-deletion-takes-a-part-that-was-stored-again.md).

**How it showed.** A node asked for a part to be deleted, stored it again, and promised a backup that needed it. The object store then carried the deletion out late, and that backup could not be restored.
One way there was an altered part in a full store. The other was an old disk, which still had a table that the tidying had deleted.

**What caused it.** A part was named for its contents, and nothing can call a deletion back.

**How it was fixed.** Each upload has a suffix of 64 bits from the system's randomness, which an old disk cannot repeat, and each catalog has such a nonce too. New names alone were not enough, since the writer adopted any listed part, whose deletion might be under way.
It now uses only its own uploads and the parts of the newest catalog that opens (`backup/src/uploads.rs`). So an old disk or a restore does not upload the whole store again.

**Where the suffixes are recorded.**

| option | verdict |
| --- | --- |
| All of them in each catalog | That is 31 bytes a table, or 62 KB with each backup of 2,000 tables. A backup's cost would grow with the store's age again |
| One suffix for each run | A merge adopts large tables as they are, so each merge would upload the history again |
| In the store's own table entries | An old disk has the old suffix, which is the very case to prevent |
| Nowhere, and a restore lists the parts | A restore of a large store would begin with a listing of all of it |
| **In the catalog for a run of up to 16 files, and otherwise in an index, which is a part** | Chosen. An index is stored once for each long run |

**What the design had missed.** Three things had quietly relied on equal names. All were found by reading the tests against the design, before any code was written.

- Writing over a damaged part had mended every catalog that named it, the anchor's too, and needed no room for a new catalog. So a reader that cannot use the named part now tries the other uploads of the same table, and the tidying keeps those for older backups.
- A writer that restarted had picked up its unfinished uploads. Those are now orphans, and could fill a quota before the first backup, when no tidying runs. A writer that is refused room now deletes the copies of its own tables that no catalog has.
- A store that is being restored knew each part's name from its own manifest. It now reads the catalog and the indexes once for each process.

**What it cost.** An upload that a restart interrupts begins again. A restore whose catalog is deleted while it runs begins again too. A part that cannot be used costs a listing.

**Which tests show it.** The two former expected failures in `backup/tests/promises/keeping.rs`, and `backup/tests/promises/uploading.rs`.
Without suffixes those two fail, and three of the new ones. Without the reading of other copies and the deletion of orphans, three fail, `an_altered_part_is_replaced_in_a_full_store_too` among them.

**An attempt for format 4.** Each part also got a spare under a name with a suffix, which the builds of format 4 pass over and later ones read. A test with an old disk then restored offset 3003 in place of 198.
It was left out: format 4 is frozen, and `tests/formats` requires its backups to be exactly the objects that its own build made. It would also have doubled their size.

**The fix for format 4.** A table is stored again only after damage, or by a store that has gone back. So spares begin at the first sign of that: damage, a disk that is behind the newest catalog, or the use of a listed part that this writer did not store. A listed spare keeps them going after a restart, since an old disk can make a merge again much later. Any other replica writes just what format 4 did.
Recording which deletions are in doubt was rejected. The S3 client repeats a request by itself, so even an answered deletion may have a twin on its way.

From that sign until `govern upgrade`, new parts take twice the room, and a full store needs room for one more part before an altered one is replaced. A build of format 4 neither reads nor deletes spares, and one of format 5 reads them but tidies them away.
The two tests in `keeping.rs` whose names begin with `a_backup_of_format_4_outlasts` show it. No late deletion has been staged on real processes.
