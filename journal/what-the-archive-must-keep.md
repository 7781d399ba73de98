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
