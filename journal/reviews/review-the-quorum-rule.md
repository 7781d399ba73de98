# A second reading of the quorum rule, the shortcut and the backlog

It covered `7515ce2a`, `47a8e4b2`, `4d1f4344`, `ef6ff151`, `8e6b6bea`, `a3f50d2f`, `931fcf88` and `d3a73a94`.

## What held, by reading

- A follower counts a peer's word only under the current pass, run and incarnation, in the entry's own term, and with this log's digest. A relayed message has its crash vector before it is folded.
- A head covers all that the leader has synced or committed, and no follower commits without the leader's word.
- Any two rounds of one seat share a replica that vouches, for four, five and six.
- No outline is uploaded, delivered or kept for a member. A cold segment goes to the store only to be looked for, and is paged in before a member's envelopes are taken from it.
- Pruning builds on a kept object only once that has been read back, and starts the next object where it ends.
- Format 4 gains only two empty objects in `archive/intent/`, and the archive's code lists only the folders that it knows. The earlier binary was not run on such a store here.

## What was run

The reproductions of 983, 984 and 987 held with six sequencers. That of 985 could not run, as the busy machine made too little log. The tests `upgrade` and `faults` passed on real processes.
Five storms of snapshots, survivors and lasting faults passed from 30 new seeds each. Of 2,920 new simulated runs, six failed.

| seeds | failure | verdict |
| --- | --- | --- |
| 150000081232 | A sound replica ended with `SEQUENCER_REPLACED` | It is [bug 1230](../bugs/1230-a-moved-replicas-old-process-ended-a-sound-one.md), and is fixed |
| 2000081231, 150000812322, 50000101251, 172000101245 | A trade met a silent node long after the last fault | The first was the pause after reconnections, which has been narrowed since. The second was too. The last two no longer fail, and may have been [bug 1420](../bugs/1420-a-pause-on-top-of-a-long-silence.md) |
| 158000101247 | A replica committed a deposed leader's tail, which lacked a later commit | It has since proved to be [the check's fault](../bugs/1331-half-of-the-disks-taken-for-most.md). Two disks of four were wiped and a third was old, so the deposed leader's was the only whole one. The run ends there, so it does not show whether the audit would have halted the log. By reading, the check may be wrong for even counts: it lets an old disk hide a loss only if fewer than half are wiped, but the replicas rightly go on with exactly half. The check was left as it is |

## What the rule costs

**One pair of faults can now lose a commit where the ledger used to wait.** A machine runs on from a snapshot that no clock shows, another starts on an empty disk, and all other holders are away.
The page on recovery excluded that pair in one late sentence, while the limits and promise F19 said that four or six survive any one snapshot. All now state it.
`a_snapshot_misleads_an_empty_disk_only_if_no_clock_shows_it` shows the loss with four and six, and that a visible pause prevents it. A second new test shows that a restart on a whole disk loses nothing.
[Bug 1330](../bugs/1330-a-snapshot-misled-an-empty-disk.md) has since narrowed it.

## The changed tests

| test | verdict |
| --- | --- |
| `old_disks_that_bring_a_retirement_back_end_no_replica` | **It had gone slack**, as it excused any fork. The fork is real, since a replica has committed an entry that the old disks lack. The test now has a case in which no fork is allowed. In the other, the fork must lie at such a commit, and all five must halt |
| The tests of 602 and 850 in `pruning.rs` | They are stricter, since the same assertions must now pass |
| The three tests of a leader's word | They are as strict, and only add the digest |
| The storm in `wild.rs`, and the simulator's outages | They draw and demand what they did |
