# 2606: identical offers beyond 16,384 stayed unmatched

**Who found it.** An independent, model-run test of size, load and limits, on `85bf3a9d`.

**How it showed.** Of 24,000 identical pairs, thousands were unmatched after a minute.

**The cause.** Each question was answered with the oldest offer, until the deliverer heard that this one was paired. So most answers were wasted, and the pause before the next question doubled.

**The fix.** When an offer that was alleged again is bound, the next two with the same terms are alleged unasked. That goes on for as long as they match.

**Which test shows it.** `identical_deliveries_that_found_no_room_all_match_although_their_answers_collide`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** It needs format 6. Each such match takes up to two more advices.
