# 682: the simulator failed sound runs with a full object store in two ways

**How it showed.** Seeds 51000000022 and 51093000047 each once failed because a mediator that had started was not sent some old votes. A trial build that drew only full stores and kills, for 24 s, then failed in 6 of 400 seeds in that way.
A seventh failed because a replica was said to wait for its operator.

**What caused it.** Both were faults of a witness.

- A mediator may begin where pruning has got to. The witness took that from the marker, but a store that refuses even the marker [loses its segments first](138-a-pruning-cut-short-looks-like-a-gap.md).
- A replica may wait for its twin to vouch for a backup, unless one that reaches far enough has a voucher. The witness counted a voucher from the keys of an earlier rotation, while the twin had no room for the new one.

**How it was fixed.** The witness notes each segment that had to go before its marker, and a mediator may begin after those. And an object that was stored before a seed was made does not count as its voucher.

At first any refusal without a reserve excused every later deletion, and every gap, which a second reader found too loose. Now a deletion counts only from when a marker, or a copy that is kept apart, is refused with no reserve left, and until the next marker is stored.
A note of a gap is excused only if it ends at such a segment, which is [known issue 850](850-deleting-before-the-marker-looks-like-a-gap.md).

**Which tests show it.** `a_mediator_may_begin_after_a_segment_that_had_to_go_before_its_marker`, in `simulator/src/objects.rs`, and `a_voucher_from_before_the_present_seed_does_not_end_the_wait_for_a_twin`, in `simulator/src/nodes/participant.rs`.
Two more tests beside the first show what is no longer excused. On the code on which they failed, 51093000047 and the seven seeds of the trial build passed with the first form of these changes, neither of which throws any dice.
The narrower form passed 600 seeds of such a trial build. In 218 a segment went before its marker, never outside that time, and in 23 a gap was noted.

**What it cost.** Two witnesses accept a little more than they did. What is deleted must still be covered by backups once its marker is stored, and the replica must still be back within 30 s of the last fault.

**A second reader** of the narrowed excuses found that each deletion or gap which the simulator now excuses was excused before, and that the twin's witness has the same rule.
