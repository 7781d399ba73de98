# 12852: a new leader refused every trade below the budget's mark

**Who found it.** An independent test of the fix of [10101](10101-the-budget-turned-an-outage-into-a-halt.md). No release had it.

**How it showed.** An absent member's envelopes took up 82% to 88% of `retention.archive_bytes`, and the others traded on. The leader was restarted. Every trade was then refused until that member was back.

**The cause.** A follower, and a replica that had just started, judged by the lower mark of 80%, in case a leader had been refusing. It kept that verdict when it came to lead. What is kept for an absent member is never pruned, so the archive stayed above the mark.

**The fix.** That rule is undone. Each replica refuses from the time that it has itself measured 90%, until it measures less than 80%. Passing the leader's verdict on would be exact, but is a second mechanism, and would not outlast a restart of all.

**What it costs.** A new leader that has not seen the peak takes trades between the marks, as in format 7. It stops again at 90%, so the budget holds.

**Which tests show it.** Its script, and `between_the_marks_a_leader_goes_on_refusing_but_none_begins_to`. That replaces the test which demanded the undone rule.
