# Slow restores, the wrong object store, and gaps in the archive

Three failures were shown on unmodified nodes at `33de29a`, and 120,000 seeds had seen none of them.

1. A replica never caught up if its restore outlasted `archive_ms` while its twin was alive. The twin's backups let the log be pruned past the backup that was being restored.
2. With the share unmounted, sequencers made the archive's directory anew on their own disks, archived there, and dropped their copies.
3. After the object server lost its disk, pruning stopped and no new member could start, with no alarm.

They share a cause. The design trusted that whatever answers at the store's address is the store, that it keeps everything, and that a restore takes no time. The simulator
assumed the same three things. The design was built in `894d5dd`, and the rivals below were argued.

## Holding the log for a replica

| option | survives an election | pins the chain | verdict |
| --- | --- | --- | --- |
| a longer `archive_ms` | yes | no | It only moves the limit: 50 million contracts passed the default of 60 s |
| a lease at the leader, renewed over the link | only if it is replicated, or each new leader waits | no | A restoring node has no link yet, and the twin would still delete the chain |
| buffering the log during the restore | yes | no | It needs unbounded room, and does nothing for a slow replay |
| **a lease in the object store, which the twin honours** | yes, as the leader knows nothing of it | yes | chosen |

The twin caps its own promise, so the sequencer's rule did not change, except that a member's latest promise now replaces its highest. A lease lapses when its name has
not changed for 30 s of the twin's monotonic clock, so no two clocks are compared. The price is one listing for each backup, and three or four requests a second while a replica is behind.

## Telling the store from another

| option | empty mount point | gone between check and write | another ledger's | older copy |
| --- | --- | --- | --- | --- |
| never create the directory, as backups did | no | no | no | no |
| a label, read before each write | yes | no | yes | no |
| a label, read before and after, and the object read back | yes | yes | yes | no |
| **that, and a high-water mark for each writer** | yes | yes | yes | yes |

An older copy could have been healed like any gap, with no operator. But if it is only mounted by mistake, the log is then pruned on the strength of backups that vanish when the real store
returns. So it is refused until somebody runs `label-store`.

The hard case was that an empty folder must be refused when it is a mount point, and must heal with no command when it is an object server's new disk. The two differ in who can tell. The
server's folder lies inside its data directory, so it exists only if an operator made it, and the server labels it. A node that sees an empty share cannot know, and never does.

A piece of a backup now costs eleven requests in place of one, and a segment shares about nine more with up to seven others. None is on a trade's path.

## Healing a gap

A reader may skip missing segments only if none of its envelopes was in them, and that knowledge was lost with the store. So each segment now carries every member's last envelope *before* it, and so
does each replica's disk. Any gap is then described by whatever follows it. I rejected two others:

- **Judging by the time of admission** lets a newcomer start, but strands an idle member that has missed nothing.
- **A tombstone segment** in the gap races with a replica that still holds the real segments, and uploads them later.

The replica's table goes to two small files in turn. One file that is replaced by a rename would need room on a full disk, just when a discard must make room.

Losing the store while a participant is stopped is one lost disk, and used to cost that participant its trades. Replicas now keep what backups do not cover, up to `spare_bytes`. Keeping it without a
bound would let one stopped member fill every sequencer. Keeping only that member's share would last some 25 times longer at the same cost, but needs a second kind of segment, on disk and in snapshots.
**So the promise is bounded.** At the peak's 16 MB of log a second, 256 MiB is about 16 s, and at a tenth of it nearly three minutes. These figures are arithmetic, and were not measured.
The bound was [lifted later](reviews/attacking-recovery.md), by that second kind.

## What the simulator found in my first version

| seed | what was wrong |
| --- | --- |
| 9000001356 | I guarded writes, but believed absences. A share that was gone for 9 ms looked like a gap, and pruning skipped over it. An absence must now be seen twice, with the label in between |
| 9000000075 | A restore, which only reads, left a mark at zero. The node then took the new store for an older copy |
| 9000000010 | An older copy that arrived between a check and a write had its mark raised by that write, and passed from then on |
| 9000001789 | A loss of power took a node's disk back to a chain that reached beyond its first mark in the new store |

The outside check found one more, in a shell that the simulator does not run. The S3 client gave a whole request 30 s, so a restore over a slow line began again for ever. The limit is now on
silence (`PROMISES_EPISODES=slower checks/promises/check BINARY 1 0`).

A seed's run changes with any change to the code, so these show the fault only in the version that they were found in.

## Taking each fix out again

Each was tried alone, on the 150 seeds that `cargo test` runs:

```sh
harbourline simulate --first-seed 9000000000 --seeds 150
```

| what was taken out | seeds that fail | the first | its message |
| --- | --- | --- | --- |
| nothing | 0 | | |
| holds: `Keeper::try_turn` ignores what `earliest_hold` returns | 8 | 9000000013 | 30s after the last fault, the run still waits for p1-1, which waits for a backup that reaches … |
| labels and marks: `Guard::serial` returns 0, `confirm` returns after its put, and nothing is called older | 39 | 9000000002 | a backup of … was reported from an empty or older copy of the object store |
| marks alone: `Guard` calls nothing older | 5 | 9000000006 | the same |
| healing: `Archive::prune` stops at a missing segment | 20 | 9000000002 | 30s after the last fault, the run still waits for the archive to be pruned |
| the loud stop: `Archive::skip` always skips | 4 | 9000000087 | from … to …, member-4 was sent […], but the log has […] |
| spare room: `may_forget_oldest` ignores what backups cover | 32 | 9000000002 | the envelope at … is gone, though no backup of member-2 covers it |
| the pinning of chains: `keeps_old_chains` is never set | **0** | | |

Without the pinning a restore begins again from the twin's new chain, and in these runs it then ends. The test
`a_twin_keeps_its_chains_and_the_log_for_as_long_as_a_replica_restores_or_replays` catches that one. Each of the others also fails a test in
`backup/tests/promises/keeping.rs`, `sequencer/src/tests/archive.rs` or `shell/src/objects/label.rs`.

After the last of these fixes to the cores, the 2,500 seeds from 9,000,000,000 on passed.

## What is left

- A node that has just started cannot know of writes that its disk does not remember, so it accepts an older copy that lacks only those. Nodes that have kept running refuse it.
- The simulator never mounts an older copy and then brings the real store back. A test of the sequencer's core does.
- `ARCHIVE_GAP` goes by what members report. A member that is stopped is named even if its backups are safe on another object server.
- A segment that is deleted from the middle of the archive is noticed only when a reader or the pruning reaches it.

## Objects that are damaged or unreadable

| what is damaged | what happens |
| --- | --- |
| a segment's directory | The segment counts as [lost](../docs/operate/recovery.md#after-the-store-has-been-replaced), and pruning goes on past it |
| one member's share of a segment | That member alone is told `LOG_PRUNED`, and restores a backup that covers it. Until it reports one, the leader raises `ARCHIVE_GAP` |
| a marker in `pruned/` | The next segment says all that it did. Pruning passes over what backups cover |
| a note in `heads/` | The store [vouches](../docs/operate/recovery.md#who-vouches-for-a-log) for nothing until a leader has written over it, which one that is running does within a second |
| a note in `gaps/` | Every member counts as exposed until its backups reach the end of that gap |
| the checkpoint in `ends/` or `registries/` | It is written again with a later segment. Meanwhile the rest still bears witness against old disks, but `resume-log` waits, and names the object. Put it back, or else delete the folder `ends` to go on without the archive |

| what cannot be read | what happens meanwhile |
| --- | --- |
| a leader's note, or the checkpoint | The store vouches for no log, and `resume-log` waits. The notes that can be read still halt old disks. A sequencer that starts meanwhile archives only if it can read the newest segment, and the log has never been resumed |
| a segment, or a marker | Readers that need it wait, and pruning stops there. A sequencer that has yet to compare that segment with its own keeps all later ones too |
| an object of a running node's newest backup | The node withdraws its promise, and stores the same data again from its disk |
| an object of an older backup | It stays until it would have gone anyway, and that backup does not become the anchor |
| an object of the backup that a node is restoring | The node waits, and takes no earlier backup |
| a copy of revocations | After a resumed log, the node waits for it |
