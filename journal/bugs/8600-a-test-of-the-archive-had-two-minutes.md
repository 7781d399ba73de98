# 8600: a test of the archive had two minutes, and did not say so

**How it showed.** `a_sequencers_disk_stays_bounded_while_a_member_is_down…` ran for over 300 s and failed, twice, on a machine that lost a third of its time to its host.

**The cause.** It trades, one trade after another, until the archive holds thrice what a sequencer's disk ever did. That is about 2 MB, or 1,200 trades. But after 120 s the archive
keeps only the absent member's envelopes, and prunes the rest, as it should. So it levels off at two minutes of log. Below ten trades a second that is never enough, and the test goes on to its limit of 6,000 trades.
[Bug 506](506-tests-that-fail-by-chance.md) had taken out the test's own limit of 120 s, and left this one.

On a busy machine with 11 trades a second it passed after 113 s, which is 7 s from the edge.

**A wrong guess.** We suspected what had come since it last passed: fronts, the beat, the narrow window, readers' rests and the archive's budget. None acts here. Fronts need sites 4 ms apart, the window a follower that is
128 entries behind, and the budget a setting. The beat is 4 ns at this log's 20 KB a second, and rests begin at 24 MB.

**The fix** is to the test. Segments from after the member went down count even once they are pruned. Pruning may have passed the member's envelope only if that is two minutes old by the log's time, and has been kept apart.
Within two minutes it checks just what it did. The sequencer's `tests::paces` still holds the whole scenario to two minutes, in simulated time.

It passed a run of 166 s on that busy machine, and one of 211 s that was held to five trades a second. The old assertion about pruning cannot hold in either.
