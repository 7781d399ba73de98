# 2604: a ring was not tried behind 20,000 larger fails

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A small ring expired after a minute without having been suggested.

**The cause.** Each round went to the heaviest candidates, and a long backlog always has heavier ones ready.

**The fix.** Up to a quarter of a round's suggestions go to those that have been passed over: in turn the latest that was never tried, and the one that has waited longest.

**Which test shows it.** `a_small_ring_is_netted_at_once_behind_more_large_fails_than_a_round_looks_at`.

**What it cost.** Up to 2,048 more looks in a round. A round is still bounded, since it runs on the thread that votes, so in a long backlog a second try can come later than 16 s.

**What is left.** A node makes at most 128 suggestions a second, so more than 2,048 candidates that each have a link cannot all be tried within 16 s, in any order. A paced agent makes that 256. `a_ring_is_tried_again_within_16_s_however_long_the_backlog` shows it with 450, and is expected to fail. Both of the ring's sides need the backlog, since either can suggest it.

**A trial that lost.** `6b950a96` made a candidate new again once its releases had gone out, so that a lost batch would not send it to the back. We had the leader pass over every batch of one ring for a while, on the stage and with no backlog.

| batches are lost for, s | 3 | 6 | 8 | 14 | 25 | 40 | 70 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| it settled at, before | 3.6 | 7.6 | 15.6 | 15.6 | 31.6 | 63.6 | 111.6 |
| with the trial | 5.0 | 9.2 | 9.2 | 17.4 | 33.6 | 65.8 | 98.0 |

The trade's own rest decides, and the trial only shifts its phase. We showed no gain behind a backlog either, so it was taken out again.
