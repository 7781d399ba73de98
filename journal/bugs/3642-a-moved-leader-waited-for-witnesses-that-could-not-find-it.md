# 3642: a moved leader waited for witnesses that could not find it

**Who found it.** An independent test of the operator's tools.

**How it showed.** The object store was away, all sequencers lost power, and one was moved. It won the election, and waited for the participants to vouch. Those could learn its address only from the log.

**The cause.** The fix of [2102](2102-a-leader-that-no-member-reached-kept-the-lead.md) makes a leader give way if members reach only its followers, but only once it welcomes members.

**The fix.** The same rule holds while a leader waits for the members, to vouch for its log or to confirm the time after a long outage. It counts those that have come to it in its term.

**Which test shows it.** `a_leader_that_waits_for_members_which_cannot_reach_it_gives_way` failed without the fix.

**What it cost.** Such a start takes about 5 s longer than one with another leader. Like 2102's, the fix waits for format 6.
