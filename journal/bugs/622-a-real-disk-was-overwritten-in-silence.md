# Bug 622: a real disk that turned up after an unnoticed fork was overwritten in silence

**How it showed.** It was found while [551](551-a-disk-that-turns-up-ends-another-replica.md) was being fixed. Old disks had gone on with no witness against them. A real disk was then put back, and the leader refilled it as if it were merely behind.
That destroyed the last trace of the lost commits, and nobody was told. It had always been so if the lost history had held no election, and the fix of 551 made it so in every case.

**What caused it.** A disk's marks were held only against a log that had stamped nothing since. Otherwise Raft went by the terms.

**How it was fixed.** Until it has caught up after a start, a replica checks what the leader sends against the entry that its own disk had marked as committed. If the leader's log cannot have that entry, and no order has given it up,
the replica ends with `LOG_ABANDONED` before it writes anything, and says that the others have gone on from old copies. They go on, as they do when a disk turns up after an order.

**Which test shows it.** `a_real_disk_that_turns_up_after_old_ones_have_gone_on_is_turned_away_and_harms_no_other`, in `sequencer/src/tests/put_back.rs`. Before the fix, its earlier form showed the disk being refilled.

**What it cost.** That replica must be started on an empty directory.

**What is left.** A mark lags its log by a tenth of a second, or about a second after a loss of power. A disk that has no more than that beyond the fork looks like a deposed leader's, and is refilled. That is [bug 628](628-an-unmarked-commit-is-overwritten.md).

**A second reading** found that the next start overwrote the disk after all, which is [bug 625](625-a-second-start-overwrote-the-last-witness.md). It found no way for ordinary faults to end a sound replica.
A mark names a committed entry, every later leader has that entry and no later term before it, a snapshot that is merely behind is let through, and an order voids the marks before it.
The changed test is as strict: its earlier form had required the refill that is this bug, the other replicas must still not end, and it has three times the cases.

**A second reading** looked for a false `LOG_ABANDONED`, and found none, also in 400 storms of one disaster amid ordinary faults. The changed test is stricter.
