# 2607. Twins diverge, and a cancelled offer settles

**Found by** an independent, model-run test of size, load and limits, on `85bf3a9d`.

**How it showed.** 16,384 offers expired at one close, and one of two replicas had restarted before it. The twins then gave
later offers different numbers. A cancellation that one had confirmed missed its offer at the other, and the trade settled.

**Cause.** `Serial` ascended in memory and descended on the disk. The cache of timers resumed its scan at a key that had all
the newer offers behind it, so they were never taken. A restarted replica began at the first row, and took them all. The twins
then had different room for alleged offers, which share their numbers with a party's own, and a change names its offer by number.

**Fix of the order** (`69ddac00`). `Serial` sorts as its bytes do, and `Head` crashes if a scan gives another order. Reversing
the order alone was rejected: format 5 ends tied offers oldest first whenever they fit the cache, so twins on different builds
would have differed from two offers on. The queue of timers therefore reads a tie whole, and takes its oldest.

**Fix of the name.** From format 6, a change or an advice names its offer by party and reference, and so does its tag.

**Repair.** While format 5 is in force, the new build strands no more timers and leaves those that are stranded. Ending them
at a start would make twins differ that so far agree. At the upgrade's offset every overdue timer ends, and each replica logs
a digest of its offers (`core/offer/census.rs`). If two digests differ, all replicas number their own offers afresh, forget the
alleged ones, and merge their holds, cancellations and deadlines through the log (`restatements.rs`). An offer that one twin
has matched or settled otherwise is held, and `OFFERS_DIFFER` names it.

**Tests.** `crates/simulator/tests/timers.rs` left 787 of 1,300 timers without the fix, and passes with it, across restarts and
under both formats. `state/table/tests.rs` compares the order of keys with that of their bytes, and a property test in
`expiries.rs` draws restarts with caches of 1, 3 and 512. `crates/simulator/tests/twins.rs` has the name, the repair and
the disputed offer, on disks that the test has altered to what the bug leaves. On real processes, twins of `85bf3a9d` were
made to drift, so that one showed an offer as cancelled and the other as unmatched. After a rolling replacement and
`govern upgrade`, both showed it as cancelled under one number, and the other side's offer moved nothing.

**Cost.** One more scan for each tie, and its serials in memory while it ends. The order changes no format.
Names and the repair need format 6, with four notices and five tables. Renumbering is one batch, however many offers there are.
A member whose twins had drifted sees a forgotten alleged offer again only when it is next alleged, though it still matches.
Its offers to receive are alleged at once from then on. Merging takes the stricter side, so a release or an extension that only
one twin has read must be made again.

**Not repaired.** Twins that have drifted can still miss a change until the upgrade, and until both have run after it. Changes
from before the repair keep the offsets and numbers that each twin gave them. A cancellation that hit the wrong offer has ended that, and is kept.

**Missed changes.** No replica's store may have a cancellation any more, as at a lone node that replayed it against other numbers. But the
node's journal of retractions has it by reference. After each start and each upgrade the node compares the two, names the offer in `OFFERS_DIFFER`, and makes the hold, cancellation or earlier deadline again.
A node with a twin waits for format 6 with that, since a number could hit another offer there. A request to cancel that a later change may have withdrawn comes back as a hold.
Format 7 keeps [no such journal](../freezing-after-a-resumption.md), and [reads the old one at the upgrade](7400-a-direct-upgrade-lost-a-confirmed-cancellation.md).
One is missed if other changes have since brought the offer's revision up to the number of its retractions. The feed's view `offers` tells
offers apart by number, so it keeps the last row under a renumbered offer's old one.

**A second reading of what is not repaired,** by a model that had written none of the above, from the code alone.
Under format 5 a change names its offer only by number, and each replica must apply it as format 5 does. If twins give one offer two numbers, either number may be another offer's at one of them. So no notice is safe before the upgrade, and **that stands.**
A cancellation that hit the wrong offer has shown that offer as ended, so its party may have made it again. Reopening it could settle one deal twice, and the node cannot know. **That stands too.**

**Known issues that it leaves:** [4480](4480-twins-that-have-drifted-miss-a-cancellation-before-the-upgrade.md), [4481](4481-a-cancellation-that-hit-the-wrong-offer-is-kept.md).
