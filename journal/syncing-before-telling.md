# Syncing before telling

A participant now syncs how far it has read before it tells a client of a change, so that a kill or a loss of power cannot make it vouch for a log that lacks that change.

## The problem

After a cold start without the object store, the members vouch for the sequencers' disks by showing their positions. A node synced its store about once a second, and answered at once.
So a kill took its position back behind what it had reported. With old disks put back, the same cash was paid twice in four runs of four, and nothing halted. After two seconds' wait it was caught. That is [5100](bugs/5100-crashed-members-vouched-for-old-disks.md).

`models/src/witnesses.rs` had made a member's position and its knowledge one number, and so could not show it. It now has reading, syncing, telling and kills apart, and refutes two weakenings: telling before the sync, and showing less while reading again.

## The options

| option | outcome |
| --- | --- |
| Sync the store before each answer | Not built. A flush for each batch would write every row that open trades have, which today mostly never reaches the disk |
| Sync before each vote | Not built. It puts a participant's disk into every trade, which was [5004](bugs/5004-cancellations-made-a-member-with-a-slow-disk-silent.md) |
| A quiet node syncs a small file first. A busy one writes it first, and syncs within 50 ms | Built as `59bc50dc`. It outlasts a kill. A loss of power at every informed member still loses up to 50 ms |
| **Every node syncs that file first** | Built as `98e916ed`, and kept. It leaves no window, and is 50 lines shorter |

The script of 5100 runs under `checks/breaches/power.py`. The release of format 6 broke it under a kill and under a loss of power, and both forms held under both.
It cannot reach the first form's window: that needs a copy of the sequencers' disks from within those 50 ms. The second form was to stay unless it cost the main job a tenth. The two commits differ in nothing else, so that they can be timed.

## How it is built

`participant-node/src/told.rs` has a file of 16 KiB with two slots, so a sync needs no new room and no change of a folder. A thread syncs it only when an answer waits, and one sync serves all that do.
An answer waits only if the store has changed since the last sync, so reads on a quiet node wait for nothing. Refusals that may be retried tell nothing, and do not wait.

After a start, a node whose file is ahead of its store first asks for the log from the file's position. A running log notices a fork only by such a request, and a halted one only by the position that the outbox shows. So the node shows it in both places.
If that history has been given up, it forgets the file and goes by its store. That costs one more connection after a kill.

## What it costs

A slow disk now delays its own node's answers, though still no vote. The simulator's shell does not have this file, so the rule is checked by the model and on real processes.
