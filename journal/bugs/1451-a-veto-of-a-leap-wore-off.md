# Bug 1451: a veto of a leap wore off

**How it showed.** A second reading of [bug 1460](1460-time-leapt-to-clocks-that-were-all-wrong.md) set all sequencers' clocks 3 s ahead. The participants vetoed the leap, and within two minutes the log was 3 s ahead all the same. Steering explains 1.15 s of that.

**What caused it.** The veto was counted afresh at every poll, from the participants whose clocks were within half the gap of the log's time. But the log is steered towards the sequencers' clocks.
After a third of the way, the right clocks were further from it than that. They then showed "some third time", which is no veto.

**How it was fixed.** A veto stands until most of all the participants agree with the sequencers, as for a long gap.

**Which tests show it.** `a_veto_lasts_while_the_log_is_steered_away_from_the_participants_clocks` is 3 s ahead without the fix, and 1 s with it.

**What is left.** By reading, only the leader remembers the veto. One that is elected after a third of the way, which takes 33 times the gap, makes up the rest at once.
That is under 200 s, and leads to the time that steering would have reached. It cannot tell this from a suspension with slow participants.
