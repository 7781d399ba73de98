# 12201: the present governors could not resume the log, and a removed key could

**Who found it.** An independent test of the operator's tools.

**How it showed.** The governors changed while the store was away, and the sequencers' disks were lost. Every member had the signed changes. The new governors' order got `NOT_APPROVED`, and the removed key's was obeyed.

**The cause.** The order was judged by the council of the surviving log, and only then were the lost changes collected.

**The fix.** They are collected first, also from readers whose certificates only a lost change pins. The order is judged by the council at the end of the attested chain.

That alone would have been worse than the bug. Readers renew lapsed signatures only under an order that their own council has signed, which is the old one. So the changes would have stayed lost, and the removed key in office.
The record of the resumption therefore carries the *succession*: the lost changes up to the last one of the governors. Each reader follows it on a copy of its charter, as of the order's offset, and judges the order by the result (`Charter::succeeded`).

| option | verdict |
| --- | --- |
| Take the order of either council | The removed key could still give the log up |
| Carry only the changes of governors | A proposal's basis may name any lost change. Without that check, one that had been enacted and undone would count again |
| Renew nothing under a successor's order | A sole governor's change lapses in 30 s, so its successors would always be locked out |

**What it costs.** Readers cannot check an attestation. So a hostile sequencer and a quorum of the governors that a signed but lapsed proposal names can together enact it, until the governors change or `void-proposals` is given. SECURITY.md says so.
An order without a quorum is refused up to 6 s later. The succession is a new suffix of a record of format 8. Behind 2 MiB of other lost changes, the old council still gives the order. `retire-sequencer` still goes by the surviving logs.

**Which tests show it.** Its script, `the_governors_that_a_lost_change_has_appointed_resume_the_log_and_the_removed_one_cannot`, and `a_successors_order_renews_only_if_the_governors_had_appointed_it`.
Three tests of `recovery/lost_changes.rs` had one governor resume a log that had lost a rise of the threshold to two. They now assert that it is refused, and have both sign.
One of those then failed now and then, by a fault of its own. It renamed the first file of the governor's folder, which was the link's attested copy whenever a random digest sorted before the offsets. Only attested changes count for the succession, so one signature was enough. It now picks among the `.made` files, as it meant to.
The order for a log that nobody vouches for had been missed: see [12854](12854-the-present-governors-could-not-resume-an-unvouched-log.md).
