# Bug 322: a node that started while its share hung answered nothing

**How it showed.** The share with the backups hung, as a hard NFS mount does when its server has gone. A participant that was restarted meanwhile did not even answer `/healthz`.

**What caused it.** Opening an object store looks at its directory, or reads its file of credentials. The task that renews holds did that on the thread which serves the API.
The backups, the restore, the reading of blocks during a restore, and the sequencer's archiver did it on their own threads in the same way.

**How it was fixed.** All of them now call `ObjectStoreConfig::open_in_background`, which leaves the looking to a thread that nobody joins. The alarm for stalled backups covers the opening too.

**Which test shows it.** `a_node_starts_and_trades_although_opening_its_object_store_hangs` gives the node a file of credentials that blocks its reader. It failed before the fix.

**What it cost.** Each opening starts a short-lived thread.
