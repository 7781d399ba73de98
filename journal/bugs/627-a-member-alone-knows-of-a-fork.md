# Bug 627: if only a member knows of a fork with a slow clock, it is told to give up too much

It was fixed in two steps: first [the member's wait](#the-members-side), and then [the offset](#the-fix).

**How it shows.** Old disks go on unnoticed while a sequencer's clock is slow. The real disks come back with their own object store, so that a member's position is all that is left of the other branch. `resume-log` then names the start of the epoch in which the branches parted, which may be days earlier.
No commit is lost by that, and "commits after it may be lost" is true. But that member is told that all from there to its position is abandoned. So it passed over backups that both branches have, and if it had no earlier one and the log had been pruned, it waited with `ARCHIVE_GAP`.

**What causes it.** A position has an epoch's random id and an offset, and does not say where that epoch began. See [139](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md).

**Why a position alone is not enough.** Take two runs whose copies were made at different times within one epoch of the kept log, and whose other branch has reached the same offset. The disks, the store and the position are alike in both.
An offset later than the earlier fork would then say of a lost commit that it is kept.

Since the fix of [724](724-a-client-of-old-disks-misses-the-real-branch.md), a position says where its branch was last started. So all this now takes a branch that was started more than once.

**Which test shows it.** `so_it_does_if_that_branch_has_been_started_again`, in `sequencer/src/tests/resumption.rs`, failed before the fix. It shows what the member is told.

## The member's side

**How it showed.** `checks/breaches/627-a-member-alone-knows-of-a-fork.py` builds the case on real processes. The member waited for good, although its store had a backup that both branches have.

**How it was fixed.** A backup holds its own position, and the log can say exactly whether it has that. So if nothing outside the range reaches the log, the node tries the backups within it (`participant/src/node/recovery.rs`).
It reads the position of each in the folder `restoring`, and subscribes after it. The backup takes the store's place only once a sequencer has answered with its head, so none of the lost branch does.
It begins with the earliest that reaches the log, since those from before the fork come first. It never tries one at an offset that the log lists as abandoned, or one that was read by a decision on keys which has been given up.

**Which tests show it.** The script was broken before the fix and holds with it. With `ONLY_LOST=1` the store has only backups of the lost branch, and the node restores none.
`the_last_resort_is_the_earliest_sound_backup_that_reaches_the_log_and_is_not_ruled_out`, in `backup/tests/promises/main.rs`, checks the choice. The simulator's nodes have no such last resort.

**What it cost.** A node that would otherwise wait fetches up to 64 MiB of each backup that it tries. By reading, a position that no order has given up yet halts the log once more, as it does when any node shows it.

**A second reader** followed the last resort through a restart at each step, a refused position and a damaged backup, by reading. In none does a backup of the lost branch take the store's place.

## The fix

The proof above holds only for what a position says. Members now keep more.

**The options.**

| option | verdict |
| --- | --- |
| Put the list of epochs into `Position` | Every entry and batch carries a position, and entries have no version. |
| Let the member keep the last position that it has read in each epoch | It needs no new message. But a batch can pass over whole epochs, and seldom ends where one does. |
| Have the replica that hears the member rewrite its position, as if the lost branch had been started once | It fits the stored `Loss`. But it would be traced against that replica's log, and a better disk may be put back afterwards. |
| **Send the member an authenticated list, which it stores and shows beside its position** | Chosen. A position is unchanged, so those of format 4 are read as before. |

**How it works.** A replica sends each reader an `EpochHistory` after the head, and again with each new epoch. It lists the latest 100 epochs and the latest 100 runs, under a MAC, in less than 4 KiB (`sequencer/src/branches.rs`).
A participant stores it with the next batch, in a row that is its own, so its backups have it too. A release of format 4 ignores that row. From format 5 on, the leaders' notes have one as well.
Halted replicas pass on what they have been shown, since a member that proves a loss ends at once, and another replica may take the order. `lineage::left_after` then finds the last run that both branches have.

**A wrong guess.** At first the order simply used every list that it knew. A member without a list would then never be satisfied by an order that a note had made exact, and would halt the log after each one, as in bug 940.
So a loss now records that its proof could not be traced, and the order for it gives up as much as it did before.

**Which tests show it.** `so_it_does_if_that_branch_has_been_started_again` fails if the replicas ignore the lists. The tests of twice-started branches in `sequencer/src/tests/forks.rs` run with a list and without one.
The simulator fails any participant that opens a store with a position and no list.

**What it cost.** Each of a member's two connections begins with up to 4 KiB more, and a note is as much longer.

**What is left.** The offset can still be too early if the only witness is of format 4, if the lost branch was started over 100 times, or if all the halted replicas restart while that member stays away. No commit is lost by that.
