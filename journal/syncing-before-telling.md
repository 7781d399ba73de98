# Syncing before telling

A participant syncs how far it has read before it tells a client of a change. Under format 7 a busy one only wrote that first, and synced within 50 ms. [That was taken back](#syncing-first-after-all).

## The problem

After a cold start without the object store, the members vouch for the sequencers' disks by showing their positions. A node synced its store about once a second, and answered at once.
So a kill took its position back behind what it had reported. With old disks put back, the same cash was paid twice in four runs of four, and nothing halted. After two seconds' wait it was caught. That is [5100](bugs/5100-crashed-members-vouched-for-old-disks.md).

`models/src/witnesses.rs` had made a member's position and its knowledge one number, and so could not show it. It now has reading, syncing, telling and kills apart, and refutes two weakenings: telling before the sync, and showing less while reading again.

## The options

| option | outcome |
| --- | --- |
| Sync the store before each answer | Not built. A flush for each batch would write every row that open trades have, which today mostly never reaches the disk |
| Sync before each vote | Not built. It puts a participant's disk into every trade, which was [5004](bugs/5004-cancellations-made-a-member-with-a-slow-disk-silent.md) |
| Every node syncs a small file first | Built as `98e916ed`. It leaves no window, but cost too much |
| **A quiet node syncs that file first. A busy one writes it first, and syncs within 50 ms** | Built as `59bc50dc`, and kept. It outlasts a kill. A loss of power at every informed member still loses up to 50 ms, or 100 ms while a sync is slow |

The form that always syncs was to stay unless it cost the main job a tenth. Each was timed against `7a1a332c`, alternately, on an idle machine of 32 cores, with `bench --sequencers 4 --seconds 20 --contracts 2000000` in the profile `quick`. Each cell has three runs, in ms.

| | median | 99th percentile | processor time for a trade |
| --- | --- | --- | --- |
| before | 17.7, 19.2, 16.6 | 46.9, 55.7, 36.1 | 3.13, 3.21, 3.25 |
| always syncs first | 27.5, 63.3, 27.7 | 127.4, 123.5, 55.5 | 3.32, 3.25, 3.37 |
| before, on a quieter host | 14.4, 13.2, 14.1 | 31.2, 27.0, 28.0 | 3.04, 2.97, 3.07 |
| writes first | 15.1, 15.8, 15.8 | 30.8, 35.6, 31.3 | 3.12, 3.09, 3.19 |

The host held the processors back most in the run with 63.3. So syncing first added over half to the median, and writing first about an eighth. The guess had been that one sync for all waiting answers would be cheap enough.

The script of 5100 runs under `checks/breaches/power.py`. The release of format 6 broke it under a kill and under a loss of power, and both forms held under both.
It cannot reach the window of 50 ms, since that needs a copy of the sequencers' disks from within it. That window also needs old disks on most sequencers, so it lies beyond the fault model.

## How it is built

`participant-node/src/told.rs` has a file of 16 KiB with two slots, so a sync needs no new room and no change of a folder. A thread syncs it only when an answer has needed that. A node counts as busy for 100 ms after a sync began.
An answer waits only if the store has changed since the last sync, so reads on a quiet node wait for nothing. Refusals that may be retried tell nothing, and do not wait.

After a start, a node whose file is ahead of its store first asks for the log from the file's position. A running log notices a fork only by such a request, and a halted one only by the position that the outbox shows. So the node shows it in both places.
If that history has been given up, it forgets the file and goes by its store. That costs one more connection after a kill.

## What it costs

A slow disk now delays a quiet node's answers, though still no vote. The simulator's shell does not have this file, so the rule is checked by the model and on real processes.

## Syncing first after all

The window of 50 to 100 ms had been listed as a limit, but it was a choice of speed over a confirmed commit, and no proof. `a31d412b` restores the form of `98e916ed`, and deletes the busy path.

It was timed by itself against its parent, alternately, on an idle machine of 32 cores, with the command and the profile above. Each cell has three runs, in ms. The host held the processors back in the first run of each.

| | median | 99th percentile | processor time for a trade |
| --- | --- | --- | --- |
| writes first | 21.1, 15.9, 15.3 | 57.9, 32.1, 31.0 | 3.25, 3.15, 3.15 |
| always syncs first | 42.9, 26.7, 30.2 | 121.9, 51.1, 55.4 | 3.23, 3.29, 3.37 |

So it costs the main job 11 to 15 ms of its median and about 20 of its 99th percentile, where 150 members and the sequencers share one disk. It has not been timed with a disk for each, and has not yet been made cheaper.
An answer can wait for two syncs, the one under way and its own, and its own begins only once the batch has been applied. Neither beginning it when the batch arrives, nor a direct write with `O_DSYNC`, had been tried then. [One sync for a machine](one-sync-for-a-machine.md) has both, and what won the time back.
