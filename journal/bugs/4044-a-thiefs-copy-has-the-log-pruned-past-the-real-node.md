# 4044: a thief's copy has the log pruned past the real node

**It is narrowed from a minute to a day, and [some bound must exist](../what-a-member-cannot-get-back.md).** An independent, model-run test of the operator's tools found it.

**How it shows.** A copy of a node runs with its stolen keys. The real node is stopped, and started again after a rotation. Its sound store is older than the log, and only the thief's backup reaches that.

**The cause.** The log is pruned on a member's word that it has a backup, and until the rotation the thief is that member.

**Why it is not fixed.** The sequencers see just what they would if the member had lost its disk and been restored elsewhere. Not pruning then would let every replaced machine hold the archive for good. A longer wait only moves the bound, and `retention.archive_ms` is that wait.

**What to do.** Keep the real node running until the rotation. Otherwise vouch for the thief's backup, and reconcile.

**Which test shows it.** The script 4044, which asserts that the node waits and says why.

**A second reading,** by a model that had not written the argument. **It stands, with one step added.** In the script both processes run for a moment, and the copy has an empty disk, so a rule might go by either.
So it was also run with the real node stopped first, and its disk copied with its keys. It ended in the same way. There the sequencers see an ordinary restart, and the copy has every secret and byte that the node has.

## The minute

The proof shows that there is a bound, and not that it is a minute, which no quorum of governors can meet.

| attempt | verdict |
| --- | --- |
| Heed no promise of a suspended member | It takes the same quorum within the same minute. An honest suspended member would hold the archive for good |
| Hold a member's last promise when a node comes back with less than it had synced | The thief names its own position. A copy of the whole disk comes back with just as much |
| Keep each member's envelopes in `kept/` for days | It copies the whole log once more, and takes as much room as the segments |
| A node that is stopped leaves a hold, which only a secret on its disk lifts | It costs ordinary restarts nothing, and no flood defeats it. It needs a stored hold and a new message, and does nothing for a crash. Not built |
| **Keep whole segments while room is cheap** | Chosen. Nothing is copied, and nothing new is stored |

**The fix** (`replica/archiving/grace.rs`). The archive keeps the last day, as far as that fits into a quarter of its budget, or into 1 GiB without one. It gives that up while the budget is half used or the store takes no segment, and if the operator has lowered `archive_ms`.

**What is left.** The room is 1 GiB of everybody's log. At the peak of 55 MB/s, with the budget of 50 GB that the manual gives, that is four minutes. A thief who floods at its quota of 2 MiB/s uses 1 GiB up in nine. The first script still shows the bound, with a small `archive_ms`.

**What it costs.** That room, one more listing in each review, and listings of up to 2,880 segments. `PRUNING_HELD` comes only once a member holds something older than that. Speed was not measured.

**Which tests show it.** The second script, and `a_stopped_node_catches_up_whatever_its_copy_has_promised_while_that_takes_little_room`.
