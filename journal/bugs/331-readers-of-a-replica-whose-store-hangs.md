# Bug 331: a replica whose object store hung kept its readers

**How it showed.** It was found by reading. A member that needed the archive waited for ever at a replica whose store gave no answer, and was sent heartbeats meanwhile.

**What caused it.** Only a read that failed sent the member elsewhere.

**How it was fixed.** A replica whose look at the store has been out for 10 s, or 30 s if it also prunes, counts the store as lost (see [bug 308](308-leader-without-the-store.md)). If a peer has the store, it sends away the readers that wait for the archive.

**Which test shows it.** `a_reader_leaves_a_replica_whose_object_store_hangs`, which failed before the fix.

**What it cost.** Nothing that we know of.
