# Pruning by files, recycled segments and old disks, attacked

Somebody who wrote none of it read what had changed in storage from `25e018a` to `2f98ea1`, and looked where two features meet. There were three faults.
**Two are fixed. The first is much narrower, and is not closed.**

## 1. A quiet ledger did not survive a resumption from the archive

A segment was pruned once backups covered it and it was `archive_ms` older than the *head*. Below some 40 trades a second a segment takes longer than that to fill, so the
archive was mostly empty, and the backups that had let it be pruned lay in the tail that only the sequencers' disks held. When all of those were lost, the log went on from the
archive's end. Every member gave up its later backups, and the log no longer reached back to an earlier one. They waited for ever, with every disk and object of theirs intact.

It showed when a cluster that had been idle for a while was wiped. [The earlier trial](../what-the-archive-must-keep.md) wiped a busy one, and the simulator excuses a member that has no backup to go back to.

| option | verdict |
| --- | --- |
| **`archive_ms` counts back from the archive's end** | built at `a73f05a`. A busy log is hardly affected, and a quiet one keeps one segment more |
| count only a backup that lies within the archive | argued. It is exact, and would also save a member that was down for that minute. The leader would need two promises for each member, and `PRUNING_HELD` the later one |
| close a segment by its age | argued. It would also bound the commits that a quiet ledger can lose, at the cost of an object every few seconds |

| one run each: 200 trades a second for 25 s, 12 s of quiet, and then every sequencer's disk is lost | at `455eed4` | with that change |
| --- | --- | --- |
| participants' replicas that serve again | 0 of 5 | 5 of 5 |

```sh
harbourline trace peak --participants 4 --contracts 40000 --rate 200 --seconds 25 --replicas 2 --seed 13 > T
harbourline consortium T > C   # then set segment_bytes = 1048576, archive_ms = 5000, backup_interval_ms = 1500, reconcile_interval_ms = 4000
export HARBOURLINE_DIR=D; harbourline init C; harbourline up; harbourline replay T --cluster D/cluster.toml --dir R; sleep 12
# Kill the sequencers, empty their data directories, and leave `harbourline up` waiting for them.
harbourline govern resume-log; harbourline govern resume-log --lost-after OFFSET; harbourline status
```

**What is left, argued and not tried.** A member is still stranded if it has no backup from the last `archive_ms` of the archive and needs what came before. That is one which was down or
could not back up then, and which the second option would save. Or it is one that has since deleted that backup, because it has taken more than 256 while one segment filled, or they outgrew their room.
That needs the third option, or a member that is told where the archive ends.

## 2. A full folder of backups stayed full

Old backups were deleted after every eighth new one, and after a start only once one had succeeded. A folder that met its quota, or a full disk, took no new one. So the garbage stayed for ever,
a restart did not help, and the member held up the pruning of the archive. A twin's long restore is the likeliest way there, since nothing is deleted meanwhile.

Since `6b5c80b` any failure makes a tidying due, after a fresh look at the twins' holds. Both new tests in `crates/backup/tests/promises/keeping.rs` failed before.
A dead twin's hold still does not lapse while every turn fails.

## 3. A merge could adopt a table that pruning had dropped

The merger took the list of runs, and then asked which were claimed. A discarding that ended in between left it with the old run and no claim. The merge passed on a table that was then removed, and
the store was damaged. That needs the merger's thread to be held up for the length of a sync at one spot, so it was found by reading. The simulator has one thread, and cannot show it.

Since `bf79001` the merger holds on to the claim before it takes the list. The test in `crates/store/src/lsm/discard.rs` stops the two threads at those spots, and failed before.

## What held

| tried | result |
| --- | --- |
| at `2f98ea1`, 700 seeds each from 9000005000, 9500005000, 10000005000, 10300005000, 10400005000, 10500005000 and 13000005000, and 400 each from 37000001000 and 10400001000 | all passed |
| at `455eed4`, `bench --participants 4 --contracts 400000 --rate 800 --seconds 180 --history 20 --replicas 2 --random-faults`: with `--seed 11 --settle-within-ms 3000` on ext4, and with `--seed 12` on tmpfs | every guarantee held |
| at `455eed4`, 100,000 trades through an object server, with segments of 1 MiB and 30 s of history. The server, all sequencers and then all nodes were killed. A sequencer, a replica, a member while the server was down, and both twins were wiped | every guarantee held, and every node came back |

The machine was starved, so many trades were refused, and these runs say nothing of speed. The two benchmarks were first run at `2f98ea1` with `--history 2` and `--history 1`, and **failed**. In each a participant
was away for longer than its history, and the driver's stream was then refused with `HISTORY_PRUNED`, as it must be. Every complaint was about that one party's incomplete record. So the driver cannot judge a history that is shorter than an outage.

By reading alone, nothing was found in: the numbers for names, also in legs that another node gives; receipts, statuses and answers about legs whose rows are pruned; reads at the horizon while files
are dropped; a trimmed run that stands in a catalog; a crash at each step of recycling a file; holes that parallel uploads leave; the marks of old disks across a resumption; and the shortened scans of a start.
An overlay file system, sectors of 4 KiB and a real bucket were not tried.
