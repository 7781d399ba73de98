# Bug 681: a backup that had been given up was named as the anchor, and a second disaster lost the member

**How it showed.** In seed 56091000134 of the simulator, on the code with the fix of bug 700, one disaster followed another within six seconds. Afterwards a participant waited for ever for a backup, and the log no longer reached back to its start.

**What caused it.** A node lists its backups once, as it starts, and later names the newest of them within the archive as its [anchor](../../docs/operate/recovery.md#the-way-on). It listed them before any sequencer had told it which histories were abandoned.
So it named a backup that the first disaster had given up, and the log before that was pruned. The second disaster gave up its only sound backup. Before the fix of bug 700 the same needed a restart after the node's first new backup.

**How it was fixed.** A node lists its backups again whenever it learns of an abandoned history. And it takes no notice of how far the archive reaches until it has caught up, since that news comes on another connection, and may come first.

**Which test shows it.** `a_backup_of_an_abandoned_history_is_never_named_as_the_anchor`, in `backup/tests/promises/keeping.rs`, fails without the second listing. The wait until the node has caught up is in the shell, and has no test of its own.

**What it cost.** A node that has started names no anchor until it has caught up, so the archive keeps that member's envelopes meanwhile.

**A second reader** asked whether a node that is serving can hear how far the resumed log is archived before it hears that its own history is abandoned. By reading it cannot, since the leader welcomes no outbox that is based on such a history.
