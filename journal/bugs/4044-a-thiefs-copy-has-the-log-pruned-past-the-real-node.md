# 4044: a thief's copy has the log pruned past the real node

**This is a limit, with [a proof](../what-a-member-cannot-get-back.md).** An independent, model-run test of the operator's tools found it.

**How it shows.** A copy of a node runs with its stolen keys. The real node is stopped, and started again after a rotation. Its sound store is older than the log, and only the thief's backup reaches that.

**The cause.** The log is pruned on a member's word that it has a backup, and until the rotation the thief is that member.

**Why it is not fixed.** The sequencers see just what they would if the member had lost its disk and been restored elsewhere. Not pruning then would let every replaced machine hold the archive for good. A longer wait only moves the bound, and `retention.archive_ms` is that wait.

**What to do.** Keep the real node running until the rotation. Otherwise vouch for the thief's backup, and reconcile.

**Which test shows it.** The script 4044, which asserts that the node waits and says why.

**A second reading,** by a model that had not written the argument. **It stands, with one step added.** In the script both processes run for a moment, and the copy has an empty disk, so a rule might go by either.
So it was also run with the real node stopped first, and its disk copied with its keys. It ended in the same way. There the sequencers see an ordinary restart, and the copy has every secret and byte that the node has.
