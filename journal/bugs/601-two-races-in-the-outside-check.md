# Bug 601: two races in the outside check

Both failed once at `ac11f11`. Neither is a fault of the nodes.

## A participant that is not heard (F3)

**How it showed.** In a wide run with seed 8102, a participant that could hear but was not heard said for 20 s that it waited for "a sequencer", and never for the leader. Its offset stood still from early in the episode.

**What caused it.** The sequencers hang up on a member whose keys are rotated, and one that is not heard cannot dial again. So its answer is true, and the rule already allowed it if a rotation had ended during the episode.
But `govern rotate-keys` waits up to 30 s for the member's next backup, which cannot come before the cut heals. The command therefore ended after the rule had looked, and the rotation was not counted.
The record of seed 8102 is gone, so this is inferred. A run with seed 11190, whose governing client was made to rotate that member's keys during the episode, gave the same breach with the same health.
Its rotation was sequenced 23 s before the rule looked, and the command ended 0.15 s after.

**The fix.** The rule dates a rotation by its offset. It now also demands that the node has read nothing past that offset, which it did not before. The old rule fails that record, and the new one accepts it.

**Which test shows it.** The scenario *a-cut-off-member-is-let-back-in* demands both answers in turn: the leader while the node still reads, and a sequencer after the rotation.

## The alarm in a log (M4)

*metrics-count-truly* started the mediators again as soon as `bank-a` had raised `NO_MEDIATOR`, and later looked for that alarm in the log of `bank-b`, which had not raised it in that time.
It now waits for both to raise it, within the same 20 s, and still demands the line in the log.

## A forgery that forged nothing (C12)

A later governance run, with seed 11107, gave no verdict on C12, because the rule missed its forgery. That makes one side of the first commit with named sides show an abort. There the commit had only one side,
so it ceased to be a commit. The forgery now takes one with two sides or more, and the same record was judged again. Undoing a forgery now also removes any field that it added, which had stayed for the later rules.

## A second reading

Somebody who wrote none of these changes read them, and accepted all three. In F3, a rotation that had no offset, in any later episode, still excused a node whose own offset was zero. It no longer does.
The scenario of traffic was changed on the same day. Its search for a recurring block finds single repeats that its test of compression missed, and in short parts too. It would not notice bytes that are only biased.
