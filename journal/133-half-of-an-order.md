# Bug 133: a disk with half of an order is neither repaired nor refused (open)

**How it showed.** In 1 of some 10,000 storms on the cores (`sequencer/src/tests/aftershocks.rs`). A replica lost power while it took an order to go on from the archive. Its disk was taken out, the order was given again on empty disks,
and that disk was then put back. The replica waited for a leader for good, with no alarm. The other two went on, and nothing was lost.

**What causes it.** Such an order writes the archive's checkpoint under a new index, and then the entry that resumes the log. With the first alone, nothing shows that the disk has had an order, so it is not refused as in
[382](382-a-disk-with-a-stray-resumption-never-catches-up.md). Its checkpoint counts as committed, and if the second order gave a lower index, Raft never replaces it.

By reading, there are two more effects. The leader counts that replica as having every entry up to that index. And if the real disks have gone on without any order, that disk halts them, and `resume-log` takes it for the best,
and so offers to give up what they have beyond the archive.

**What is left to try.** No fix has been tried. A start could discard a checkpoint that has a new index and no entry after it, since the archive has all of it. But a follower is in the same state for a moment while it is refilled, and two of those would then halt the log again.
So the checkpoint should say whether it was written by the order itself. Meanwhile, start such a replica on an empty disk.

**Which test shows it.** `a_disk_with_half_of_an_order_is_repaired_or_refused`, in `sequencer/src/tests/resumption.rs`, which is expected to fail.
