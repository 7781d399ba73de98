# 4044: a thief's copy has the log pruned past the real node

**It is open. An attempt to narrow it from a minute to a day was undone, and [some bound must exist](../what-a-member-cannot-get-back.md).** An independent, model-run test of the operator's tools found it.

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
| Keep whole segments while room is cheap | Built in `1a8ac256`, and undone |

**The attempt that failed.** The archive kept the last day, as far as that fitted into a quarter of its budget, or into 1 GiB without one. It gave that up while the budget was half used or the store took no segment. Nothing was copied, nothing new was stored, and the second script held.
It rested on the guess that old segments cost only room in the store. An independent test refuted that with no thief, and the first case with default retention too:

| counter-example | what the grace did |
| --- | --- |
| [12850](12850-a-day-of-grace-stranded-an-absent-member.md) | Sequencers refill an absent member's spare copies from the archive's beginning. A day of old envelopes left no room for those that it lacked, and it was stranded |
| [12851](12851-a-restart-filled-the-spare-room.md) | After a plain restart the same raised `SPARE_FULL`, and stopped that member's senders |

It also suspected that the grace fills a disk which the store shares with the sequencers. That case held in five runs of five.
Those two are worse than this bug, which takes stolen keys. The grace would not have closed it either: 1 GiB is nine minutes of a thief's quota.

**Which tests show it.** The second and third scripts, which are expected to fail.
