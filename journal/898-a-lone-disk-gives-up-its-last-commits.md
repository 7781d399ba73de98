# Bug 898: a lone disk gives up its last commits

**This bug is open.** The journals of [106](106-resume-log-names-the-wrong-offset.md) and [721](721-a-resumed-log-keeps-what-was-never-committed.md) had it as a cost, but it breaks promises L2 and L8.

**How it shows.** Most of the sequencers' disks are lost, and the one that is left is the leader's, or is one of five. It holds commits of its last moment that it has not marked, which the object store has not noted, and which no running member has read.
`resume-log` gives those up, 24 entries at most. They are after the offset that it names, so nobody is misled.

**What causes it.** Take the leader's disk just as it has synced an entry. In one run a follower has it too, and it is committed. In another the leader has been cut off, and a successor commits something else. Once the other disks are lost, all that is left is the same in both.
Keeping the entry was the old behaviour, and was bug 106: in the second run it makes a commit of what never was one, at the place of commits that are then lost unannounced. `models::resumption` refutes it.
To tell the runs apart, every commit would have to wait for a second sync, of its mark, as in [628](628-an-unmarked-commit-is-overwritten.md).

**What was tried.** Since [140](140-old-disks-commit-a-deposed-leaders-entries.md), leases keep a successor's commits later than such entries. So the order was made to keep them unless a witness shows another leader, and to send clients of a lost history back to before them.
The expected failure then passed, and so did the sequencer's storms and the simulator's tests of disasters. But `a_real_disk_that_is_slow_to_take_the_order_is_not_overtaken_by_old_ones` failed, as an entry that was never committed was kept.
A client of an unseen successor that follows on from the named offset would miss such entries in silence, where today's loss is announced. The model, which has no leases, would no longer prove the choice. So it was not kept.

**What narrows it.** Since [899](899-a-repetition-revoked-a-later-grant.md), no offset is named until the log's end is ten seconds old, which gives running members time to show what they have read.

**Which test shows it.** `the_leaders_disk_alone_keeps_a_commit_of_the_last_moment`, in `sequencer/src/tests/deposed.rs`, is expected to fail.

**What to do.** Keep the members running until the log has been resumed. Whatever one of them has read is kept.

**The tests of a lost majority** met this bug by chance, and now let a second of the log pass before they kill the sequencer whose disk is to survive (`kill_the_third_after`).
A second reader accepted that for as long as the expected failure stays. No assertion is weaker, and those tests had assumed, without waiting for it, that the disk could prove its last commit.

Another reader accepted the waits that the tests of a lost majority and of the feed now make before they kill the surviving sequencer. Those tests are about other things, had assumed what that disk could prove without waiting for it, and assert no less. The case that they leave out is this bug's expected failure.
