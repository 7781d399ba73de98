# 4043: a released member was lost to a full disk

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** A released member's disk was full for 45 s. It had kept running, and never served again.

**The cause.** The archive prunes a released member's envelopes by age, and the sequencers dropped their spare copies of them at once, however much room they had.

**The fix.** They keep those copies, as for any member, until released members' take half of the spare room. That is 128 MiB by default, and few trades reach a node that does not vote. It also covers a released member that is down.

**What was rejected.** Waiting for any member that is connected would let a hostile one fill the archive by reading, which is what a release is to end. For that reason there has to be a bound, and a member that exceeds it is still lost.

**Which tests show it.** `a_released_member_that_cannot_write_loses_nothing_until_half_of_the_spare_room_is_taken`. Its script went when [4495](4495-a-released-member-that-outgrows-the-spare-room-is-lost.md) ended the release of members that trade. The test of a hostile member that is released now has little spare room, so that it still loses an envelope.

**What it cost.** A released member can keep up to half of that room on each sequencer. No format changed.

**A second reading of the bound,** by a model that had not written it. **It stands.** A member can stay away for any time, and is still sent the changes to the registry and others' retractions, which must not be refused.
So with finite disks, the log must in the end either stop or drop those. Without a release it stops, and a release is governance's order to drop them instead. Only the size of the bound is a choice.

**Known issues that it leaves:** [4495](4495-a-released-member-that-outgrows-the-spare-room-is-lost.md).
