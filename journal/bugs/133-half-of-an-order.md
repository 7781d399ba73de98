# Bug 133: a disk with half of an order was neither repaired nor refused

**How it showed.** In 1 of some 10,000 storms on the cores (`sequencer/src/tests/aftershocks.rs`). A replica lost power while it took an order to go on from the archive. Its disk was taken out, the order was given again on empty disks,
and that disk was then put back. The replica waited for a leader for good, with no alarm. If the real disks were put back beside it instead, `resume-log` took it for the best, and offered to give up what they had beyond the archive.

**What caused it.** Such an order writes the archive's checkpoint under a new id, and then the entry that resumes the log. Followers are sent the two apart as well. With the first alone, nothing showed that the disk had had an order.
The new id outranks every log, and a checkpoint counts as committed, so Raft never replaced it.

**How it was fixed.** The checkpoint now shows that an order has given it its id: its stamp does not say that it closes a segment, as that of every other does. A replica that starts or halts with such a checkpoint and no entry after it goes on with an empty log.
Nothing is lost by that, since the archive has all of the checkpoint, and no commit rests on its acknowledgement. So the disk does not count as damaged, and two followers in that state need no second order.
The files stay until a leader sends something, because the entry may only have been unreadable.

**Which tests show it.** `a_disk_with_half_of_an_order_is_repaired_or_refused` and `a_disk_with_half_of_an_order_is_not_preferred_to_the_real_ones`, in `sequencer/src/tests/resumption.rs`, failed before the fix. `followers_with_half_of_an_order_need_no_second_one` guards the fix.

**What it cost.** Such a follower is sent the checkpoint again. No format has changed, so a checkpoint that an earlier build has renumbered is not recognised.

**A second reading** followed a crash at each step, and found nothing. The changed test is stricter.
