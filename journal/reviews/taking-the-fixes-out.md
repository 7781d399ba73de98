# Taking the fixes out again

A test that passes says little until it has been seen to fail. So each fix for bugs 101 to 110 and 301 was taken out in turn, by the smallest change that undoes it, and the simulator was run on the kind of seed that draws its fault.
Every seed below passes without the change. A seed stands for its run only while the dice fall as they do in the last commit that changed this entry. After that, run the first seeds of its kind: a few hundred were enough for each, and a thousand for 104.

| bug | the change, in the sequencer's crate | seed | the rule that it breaks |
| --- | --- | --- | --- |
| 101 | a follower commits the index in an answer about the head | 3 | a majority has synced what any replica calls committed |
| 102 | every run of a peer is heard, and a round need not agree on runs | 50000000069 | no replica commits a log that lacks a commit |
| 103 | the leader's check ends once its bounded waits are over | 10400000001 | nothing is added to a log that lacks what a witness knows |
| 104 | any entry that arrives sets the clock, and lost time is not made up | 54000000506 | the log's time is at most a second behind the clocks |
| 105 | a record of the archive is believed without its keyed hash | 52000000013 | the archive heals, and its alarms clear |
| 106 | the log is resumed from its last entry, and a leader stamps without a lease | 58000000021 | nothing is lost from before the offset that was named |
| 107 | the archive counts only if it has the replica's last entry | 58000000038 | the operator is not asked to give up what the archive holds |
| 108 | the best log is chosen by its last entry, stamped or not | 55000000001 | nor what a sound disk shows to be committed |
| 109 | the offset in the record of a loss is named, whichever log is chosen | 55000000000 | nor what the archive holds |
| 110 | the archive is pruned by the newest backup, and not by the anchor | 58000000039 | every member comes back after a disaster |
| 110 | in the backups' crate, no anchor is kept from being deleted | 58000000013 | the same |
| 301 | an answer about the head is kept after its term | 59000000018 | every node is ready within 30 s of the last fault |

**Two fixes are now backed by later ones,** so the simulator fails only if both are taken out.

- Without the fix of 104 a replica's idea of the time is set back, but as a leader it then [makes up the lost time](../bugs/291-time-stays-behind-after-a-suspension.md) before it stamps anything. 200 seeds pass. The seed in the table passes if only the fix of 291 is out.
- Without the fix of 106 a deposed leader's last entries are kept, but its [lease](../bugs/140-old-disks-commit-a-deposed-leaders-entries.md) makes them earlier than any commit of its successor, so the offset is still true. 300 seeds pass. The seed in the table passes if only the lease is out.

**What had to be added.** At first no seed caught 106, 301 or the second half of 110. The kinds from 58,000,000,000 and 59,000,000,000 now draw a leader that is deposed while no note can be stored, backups that outrun the archive,
and a leader that syncs alone before it loses its disk. The simulator forges no checksums, so it sees 105 only through objects that get a neighbour's bytes. The forgeries are in `sequencer/src/tests/damage.rs`.
