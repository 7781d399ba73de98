# One sync for a machine

**Decision.** The participants of one machine post their positions in one file, and a node that finds a neighbour's there only syncs it. Every answer still waits for a sync.
That takes the main job's p99 from 56 ms back to 36, where format 7 had 35. No bound that is synced ahead can replace the sync.

## The problem

[Syncing before telling](syncing-before-telling.md) had doubled the main job's wait, and only 11 to 15 of those 18 ms had been shown to be the sync.

## Where the time went

[A patch](one-sync-for-a-machine.patch) has all nodes of one run change their behaviour together each second, under a steady 5,500 trades a second. That is near the top of the swing, which decides the p99.
The machine had 32 quiet cores, 150 participants and four sequencers, in the profile `quick`. Its one disk was virtual, with ext4 and no journal. Each cell has three runs, of 5 to 7 seconds for each row. The p99 is that of the median second.

| | median, ms | p99, ms | the disk's writes a second |
| --- | --- | --- | --- |
| `1ef33cd4`, in runs of its own | 15.0, 14.8, 16.3 | 27, 26, 30 | 21,500 |
| **`2ad19f77`** | 27.8, 28.3, 29.9 | 47, 45, 51 | 47,000 |
| no sync before an answer | 13.7, 14.7, 13.6 | 25, 25, 23 | 12,400 |
| one entry of the log in flight, and not three | 27.6, 28.3, 26.9 | 46, 50, 43 | 41,000 |
| entries about 4 ms apart, where they are 2 | 28.0, 28.7, 30.2 | 45, 46, 50 | 42,600 |
| about 8 ms apart | 29.9, 32.4, 30.6 | 47, 56, 48 | 31,200 |
| **about 5.5 ms apart,** on which the rows below build | 28.0, 28.8, 29.9 | 48, 48, 49 | 38,400 |
| the sync begins when a batch with a verdict arrives | 26.0, 27.9, 27.5 | 43, 51, 48 | 39,000 |
| the API's thread syncs by itself, which would hold votes up | 27.8, 28.5, 27.6 | 45, 45, 45 | 38,200 |
| direct writes of one sector, also for the sequencers' marks | 27.5, 30.2, 29.1 | 50, 48, 49 | 38,200 |
| those, flushed by syncing another file, which POSIX does not promise | 24.1, 25.4, 24.8 | 38, 41, 40 | 29,000 |
| no sync before an answer | 22.8, 22.9, 22.5 | 38, 38, 38 | 5,700 |

So the sync was all of it: without it this build is quicker than format 7. The members made about 17,000 syncs a second, and here each writes a page and an inode. That filled the disk's one queue.
A trade waits in that queue for its own sync, and for two more in each of the log's writes, [the entry's and the mark's](bugs/3340-damage-to-the-last-write-before-a-loss-of-power.md).
The processors were about 40% idle. No cheaper sync could win it back. There had to be fewer writes.

## Why no bound ahead will do

A node could sync "I may tell of anything up to a second from now", and then tell without waiting. But take two runs. In one, everything loses power at offset H. In the other, the sequencers' disks are copied at H, a node tells of the next commit,
everything loses power, and the copies are put back. Unless something was synced after H, both leave the same bytes on every disk. The first must go on by itself, and the second must halt, as it does today.

`models::witnesses` has both ways of treating such a node, and a counter-example of five steps for each.

| a node whose bound is beyond the log's end | what breaks |
| --- | --- |
| does not vouch | The store vouches within its 3 s, and a commit that was told is lost. Without the store, a whole log needs an operator |
| lets nobody vouch | Every loss of power under load needs an operator |

A sync at the vote fails in the same way, since the copy can fall between it and the verdict. So one sync must come between the log's and the answer. **But it need not be of the node's own write.**

## The board

A position is the same for every member, and proves a loss whoever shows it. `participant-node/src/told/board.rs` has a file for each epoch, with two slots for each node.
A node reads it, writes its position only if no slot has that or a later one, and syncs the file in either case. A sync with nothing to write is a flush, and the kernel merges those.

The first mark of an epoch goes to the node's own file. It then makes a hard link to the board in its data folder, and after a start it reads only that link. So a data folder still has all that its node needs,
a copy of it is a snapshot, and a wiped node is no witness. `up`, `run` and `bench` name the folder in which the nodes meet. A node that is started by hand, or has a disk of its own, syncs alone as before.

| option | outcome, with 150 threads that want 22,000 syncs a second on a busy machine |
| --- | --- |
| A file each | A median of 0.9 to 3.8 ms |
| One file, in which each writes its own slot | 14 to 35 ms, and only 3,700 to 9,000 a second. We take it that each sync waits for a page that the others keep dirtying |
| One mark, under a lock | Argued. A paused node that held the lock would stop its neighbours' answers |
| One mark, without a lock | Argued. A slow writer could put an earlier position over one that a neighbour had relied on |
| The mediators sync, and members rely on that | Argued. Where only the members that know come back, a log that halts today would go on |
| **Own slots, written only if nobody has got there** | 0.2 ms. Chosen |

It was timed with `bench --sequencers 4 --contracts 2000000 --seconds 15` on the quiet machine, alternately. The middle row is the same binary, with a file in the place of the boards' folder.

| | median, ms | p99, ms | CPU for a trade, ms |
| --- | --- | --- | --- |
| `1ef33cd4` | 18.1, 15.1, 17.6 | 45.4, 30.7, 34.8 | 3.29, 3.12, 3.28 |
| each node alone | 29.0, 28.0, 32.0 | 55.8, 54.1, 61.6 | 3.38, 3.30, 3.40 |
| **with the board** | 16.2, 18.5, 18.5 | 31.7, 39.6, 36.1 | 3.47, 3.57, 3.73 |

The run of 60 s with 50 million contracts was not made.

**What it costs.** A trade takes 3 to 10% more CPU, probably since a quicker log makes smaller batches. A node that is down goes on gaining its neighbours' positions until the epoch ends. That makes it a better witness, and costs one more connection at its start.
Each node's link to the board was at first in its own data folder, which [lost a commit](bugs/13500-a-copy-put-back-silenced-the-neighbours.md) when a copy was put back there. The links are now outside.
It gains nothing for a member that has a machine to itself, whose disk had no such queue.

**Its tests.** Three in `told.rs` have neighbours that lose their disks, change epochs and tear a slot. The script of [5100](bugs/5100-crashed-members-vouched-for-old-disks.md) now runs with a board. It holds, and breaks if the syncs of the board alone are skipped.

## Wrong guesses

- **That a longer gap between entries would help.** On 8 cores with 60 participants, 2 to 3 ms took 2 to 6 ms off the median, since processors were short there. On 32 cores it only moved the wait from the disk to the leader.
- **That the sequencers' writes were the load.** At 700 trades a second they made three requests for each of the members'. At 5,500 the members made three for each of theirs.
- **That the kernel would merge syncs of one file by itself.** It does so only while nobody writes.

## What still stands in the way

With no sync at all the median is 14 ms at the top of the swing. The CPU is untouched. At 5,500 trades a second, the 140 quiet members' main threads took 6.5 of 17 cores, in 41,000 turns a second of 160 µs each, and the threads that sync took 1.4.
A quiet node wakes for a request, for its verdict and for the end of its sync, each time with cold caches. On 8 cores the profile of that was flat.
