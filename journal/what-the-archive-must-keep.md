# What the archive must keep, and how fast

**The archive still takes every envelope, although it deletes most a minute later, unread.** Leaving out what backups cover saved a quarter of the sequencers' writes, and no participant survived a resumption.

## The rival: archive only what no backup covers

Built at `02501d6`, and removed at `c5b8cd7`. A segment waits up to 15 s for backups, and is then stored without the shares that they cover.

| 23 participants, 600 trades a second for a minute | only what is not covered | everything |
| --- | --- | --- |
| bytes that the sequencers wrote for a trade | 9,946 | 13,086 |
| participants that serve again after every sequencer's disk is lost | **0 of 23** | 23 of 23 |

```sh
harbourline bench --scale 0.15 --seconds 60 --seed 1 --dir D
rm -r D/nodes/sequencer-*/data/*     # then start each node with `harbourline node`, the sequencers first
export HARBOURLINE_DIR=D; harbourline govern resume-log; harbourline govern resume-log --lost-after OFFSET; harbourline status
```

We had taken a covered envelope for one that nobody can need. But a log that is resumed from the archive goes on from the archive's end. Every member has read further, so it
goes back to its last backup from *before* that point, and must read from there up to it. Those are just the envelopes that its *next* backup had covered.
Any segment's end may become that point, so every envelope can be needed. A damaged newest backup, and a twin that was paused for a while, need covered envelopes too.

The seeds of lost disks excuse a member that has no backup to go back to. So a test of the sequencer's core now asks for a covered envelope.

| option, argued | |
| --- | --- |
| A restore point each minute: only then archive what lies between each member's last backup and that point | It is sound for a resumption, and would write about a twelfth of the archive. But losing all disks would cost a minute of commits, where it costs 0.6 s at the peak, and `archive_ms` would lose its meaning. That is for a consortium to ask for, and not ours to take for a figure |
| Leave out the mediator's blind trees | It saves 2% of the writes, and a mediator that starts on a busy log could not look back |

## The ceiling

At 32,000 trades a second on 15 machines, goodput had fallen to 9,605. Reading the code gave three causes, and `dd42de7` changes each.
**The run has not been repeated, so it is not shown that the ceiling has gone.** The rates below are arithmetic.

| cause | now |
| --- | --- |
| Segments were regrouped, sent and synced one after another, eight to a job | Four are under way at once, and a job has up to 32. It begins again with one after a failure, so that a slow line still finishes some |
| A follower uploaded whatever was missing once it was `local_bytes` old, which at that rate is half a second. So a store that fell behind was sent everything three times | A follower only looks, and uploads once the next segment has been missing for 3 s |
| `spare_bytes` then holds 3 s of log, and members report every 10 s. The rest was copied into excerpts on the core's thread, and from about 22,000 trades a second those filled the spare room, so that the leader passed submissions over | Segments of the last 10 s stay whole, in up to eight times `spare_bytes`. The disk holds them anyway, and a restart reads them into memory |

Raising the default of `spare_bytes` would have done the last too. But one stopped member would then fill that much memory at any rate.

Since uploads may now end in any order, a crash can leave a segment without the one before it. The look at the archive's end therefore lists what lies beyond its checkpoint, where it used to walk there.

The store that holds the archive must still take the log's own rate, which is 160 MB/s at 50,000 trades a second.

```sh
cargo test --workspace --lib tests::archive
```

The tests of the followers' patience, of the spare room and of the archive's end each fail with their change taken out. That uploads overlap has no test.

## Holds, reserves and spare copies in full

One replica's backup lets the log be pruned for all of a member's replicas. So a replica that is restoring, or is more
than 2 s behind the log, keeps a *hold* in the object store and renews it every second. While its twin sees the hold, it
promises the sequencer no more than the hold allows, and during a restore it deletes no backup. The sequencer has no part
in this, so a change of leader does not affect it. A hold lapses 30 s after its last renewal, also while backups are refused. Time in which the store is away
does not count, and time in which it takes not even an empty object counts for a tenth. A replica that was stopped
or frozen for longer may find the log pruned, and then restores its twin's backup.

A request to a bucket fails after 30 s without a byte of its answer. So a download may be as slow as it likes. An upload
fails once the server has taken no byte for 30 s, or if it is not answered within 30 s and a second for each 8 KiB.

Each sequencer keeps, up to
`spare_bytes`, every segment that some member's backup does not cover. On a busy log, those of the last 10 s may take up eight times as much. Of older segments it keeps just the envelopes that their recipient's own
disk still lacks, in memory, on disk and in the snapshots that refill another sequencer. A stopped member is sent little, since new trades that need it are turned away.

Those envelopes are never dropped to make room. Once they take up `spare_bytes` too, a sender that accounts for more than 1 MiB of them can write
only to members that keep up, and whatever else it sends expires unsequenced, while the leader raises [`SPARE_FULL`](../docs/operate/runbook.md#spare_full). That ends within `backup_interval_ms`, and 10 s at most, of when the members that were behind have caught up.
A node reports its disk that often even while it restores, takes a long backup, or waits for the object store.
[Cancellations, revocations](../docs/concepts/protocol.md#cancellations-and-revocations) and the exchange of missing legs go on. Each sender may have 256 KiB more of those kept for each member that is behind.

A sequencer keeps a file `reserve`, of 128 KiB and up to 16 MiB more, and spends it only on what lets segments go. While its writes fail, it drops every segment beyond `local_bytes` that the archive has.
So disks that filled during an outage of the store free themselves when it is back. A full archive is pruned too. Pruning takes the room for its marker, and for copies of envelopes that a member still needs, from `archive/reserve`. Do not delete that.
If the store refuses them even so, pruning deletes first, and says so by deleting one of the two empty objects in `archive/intent`. Leave those alone too.

A segment that fails its checksums at a start counts as damaged, and so does any file that fails three reads. The replica keeps it, and the part of the log that follows, as `NAME.aside-N`, and is repaired from its peers.
It raises [`LOG_DAMAGED`](../docs/operate/runbook.md#log_damaged) until you delete those files. A last write that a crash has torn is cut off with no alarm.
If a passing error has struck most replicas, so that they halt with `LOG_LOST`, stop them and give each such file its old name again, over any new one.

If the file `spare` is damaged, the replica reads what it lacks back from the archive, half a minute after its start.
