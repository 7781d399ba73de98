# 3440: a long absent sequencer could not come back empty

**Who found it.** An independent test of the fixes to the ordering service. It came with the fix of [1330](1330-a-snapshot-misled-an-empty-disk.md), and lost nothing.

**How it showed.** One sequencer of four had been away for long, and a second died. The first came back on an empty disk, and waited until the second was back, replaced or retired.

**The cause.** A bare quorum had to have seen the log go on without each absent replica. It never can without the last to go.

**An attempt that failed.** The objection was lifted for a starter that had long been away. But another history gives the three the same inputs. A survivor's memory is copied during the absence, and the other survivor stands still.
The first comes back, and has a part in a commit. The copy is then put back with clocks that do not show it, the second dies, and the first loses its disk.
`a_snapshot_from_an_earlier_absence_of_a_replica_does_not_mislead_its_empty_disk` builds that, and the empty disk rejoined without the commit.

**The fix.** The two histories differ outside the sequencers: a client hears of a commit only from a participant's node that has read it. So each voucher now asks the witnesses on the starter's behalf (`replica/disaster/corroboration.rs`).
The quorum counts once every node of every participant has shown its position since the start, and neither those nor the store's notes go beyond the longest log within reach. Three replicas rely on the same word after a snapshot.
The store alone is not enough for an empty disk, since it may have missed the commit.

**Which tests show it.** `an_empty_disk_rejoins_while_half_are_away_once_every_participant_has_shown_its_position` failed without the fix. `the_participants_do_not_vouch_for_a_bare_quorum_if_one_has_read_further` failed when their positions were not compared with the logs.

**What it cost.** An answer of format 6 has one more field. Members take up to some ten seconds to come round. While a participant's node is down as well, the wait is as before, and the history above shows that it must be.
The witnesses do not protect a commit that neither the store nor any participant's node remembers. To lose one would still take an unseen snapshot or a replaced process, besides the empty disk and the absent holders.
