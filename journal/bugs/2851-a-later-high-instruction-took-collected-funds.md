# 2851: a later high instruction took collected funds

**Who found it.** An independent, model-run test of the design, on `85bf3a9d`.

**How it showed.** A high payment of 50 took from the 60 that an earlier high one of 100 was collecting.

**The cause.** Six places each worked out what a priority may spend. Only the waitlist ordered high priorities, and it has no say over a release that is out.

**The fix.** `MatchState::standing` works out a standing, and `Collected::kept_from` says what it must leave. Votes, batches, waitlists, parts, netting and queries ask that. From format 6 it counts earlier high priorities too, from an index in their order. Two that were filed at one offset keep nothing from each other. We also read the sums for a slip that would halt every replica, and found none: each need is taken away exactly as its own row says that it was added.

**Which test shows it.** `a_later_high_priority_whose_release_is_out_leaves_what_an_earlier_one_collects`, and `a_high_priority_that_waits_for_its_counterparty_keeps_its_funds_from_a_later_one_in_silence`. We have not seen this fail without the fix.

**What it cost.** A row for each collector, and two passes over the open instructions at the upgrade. If a party cannot pay all its high priorities, each costs a scan of those ahead or those behind, whichever are fewer. We have not timed it.
