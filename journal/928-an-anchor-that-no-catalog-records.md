# Bug 928: a missing anchor that no catalog records is not reported after a start

**This bug is open.** It is what is left of [925](925-a-missing-anchor-is-not-reported-after-a-start.md).

**How it shows.** The anchor moves on after the replica's last backup, and the one before it is still stored. Something other than the node deletes the new anchor's catalog, and the node starts again.
It takes the earlier backup for its anchor and reports nothing, although the log may have been pruned beyond that. The parts and vouchers stay, so the catalog can be put back.

**What causes it.** Only the next catalog records that the anchor has moved.

**What was considered.** The node could store a record before it promises a new anchor. A full store would refuse that, and only the promise gives it room again. Or the sequencer could tell a node what it had last promised, which changes the protocol. Neither has been tried.

**Which test shows it.** `a_missing_anchor_that_is_later_than_the_catalogs_record_is_reported_after_a_start`, in `backup/tests/promises/keeping.rs`, is expected to fail.
