# 6650: an instruction that comes late shows an opening that had been moved

This bug is open.

**Who found it.** The simulator's witness of agreement, in seed 180033000352, at `91e6b289` and again at `41f2f964`.

**How it showed.** Two nodes gave different values of `settle_from` for one party's date. The counterparty's was the opening that the day had had before governance brought it forward, so the day never opened at that offset.
Both offsets had passed, and both nodes had the same `settle_date`, so the trade was due at both. The manual says that `settle_from` shows where the date's opening is now.

**The cause.** An instruction or an allegement carries its date with the offset that its sender's calendar gave it. `Times::resolved`, in `participant/src/state/dates.rs`, keeps an offset that has passed, since a date that has come stays due.
It cannot tell a row that really became due then from a notice that was sealed before a new calendar, and sequenced after both that and the old opening.
The test shows this for a party's own instruction. That the seed's allegement took the same way is a model's reading of its offsets.

**The likely fix.** Resolve a date afresh when its notice is first filed, and keep only the offsets that the node itself has stored. That changes rows, and it was found too late for the checks that such a change needs.
It would not be all that the seed needs: a second calendar there moves the opening after it has passed, and the party's own node rightly keeps the first. So the witness must then compare dates, where both openings have passed. It was left as strict as it is.

**Which test shows it.** `a_date_that_crosses_a_calendar_and_both_openings_shows_the_new_one`, in `simulator/tests/dates.rs`, is expected to fail. It stands in for the seed, whose run any change of the product can alter.
