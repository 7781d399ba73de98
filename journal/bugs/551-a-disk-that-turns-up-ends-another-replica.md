# Bug 551: a disk that turned up ended another replica

**How it showed.** In seed 58070000786 of the simulator, two of three sequencers came back on copies that were a second old, and the log went on, as no witness was left. Twelve seconds later one of the real disks was put back, and the leader ended with `LOG_FORKED`.

**What caused it.** The lost history had held an election, and the old disks held theirs for the same term. So the two logs had different entries under the same ids, which Raft rules out. The leader took that for proof that its own machine had run on from a snapshot.
If the lost history had held more elections, its disk outranked the log that had gone on, and halted it.

**How it was fixed.** A candidate that is in doubt, or has heard that a voter is, skips the terms that a lost history can have used: 64, and one more for every 10 ms since the end of its log, by the median of the clocks.
A disk that turns up is then behind, as it already was if the lost history had held no election. If it has commits that the log lacks, it is [turned away](622-a-real-disk-was-overwritten-in-silence.md).

A first attempt went by the candidate's own clock. In 3 of 1,400 storms a fast one then left marks with a higher term than a later order's, and the log halted again after every order. So an order's term is now also above every mark.

**Which tests show it.** `a_real_disk_that_turns_up_after_old_ones_have_gone_on_is_turned_away_and_harms_no_other`, in `sequencer/src/tests/put_back.rs`, failed before the fix. So did the seed, which `simulator/tests/seeds.rs` still runs.

**What it cost.** Terms are larger, and so take up to three bytes more in a message between replicas. A real disk that is put back just after old ones have held an election no longer wins by its term, so the log may halt for an order that gives up nothing.

**A second reading** looked for a second vote in one term, and for terms that outgrow those of an order, and found neither.

**A second reader** accepted the change to the seed's test, which runs the same seed and must now pass. Seeds have shifted since, so only the directed test still stands for this bug.

**Two more seeds,** 55094000213 and 55000010054, failed with `LOG_FORKED` at `eb728f2`, and have been traced there. In each a leader was elected just before the disaster, the old disks elected one for the same term (4 and 3),
and that leader ended when a real disk was put back. With this fix alone added, the second runs through the same disaster at the same time and passes. The first passes too, but takes another course.
