# 6650: an instruction that comes late shows an opening that had been moved

**Who found it.** The simulator's witness of agreement, in seed 180033000352, at `91e6b289` and again at `41f2f964`.

**How it showed.** Two nodes gave different values of `settle_from` for one party's date. The counterparty's was the opening that the day had had before governance brought it forward, so the day never opened at that offset.
Both offsets had passed, and both nodes had the same `settle_date`, so the trade was due at both. The manual says that `settle_from` shows where the date's opening is now.

**The cause.** An instruction or an allegement carries its date with the offset that its sender's calendar gave it. `Times::resolved`, in `participant/src/state/dates.rs`, kept an offset that had passed, since a date that had come was to stay due.
It could not tell a row that really became due then from a notice that was sealed before a new calendar, and sequenced after both that and the old opening.
The test shows this for a party's own instruction. That the seed's allegement took the same way is a model's reading of its offsets.

**The first idea** was to resolve a date afresh when its notice is filed, and to keep what the node itself had stored. That mends the test and not the seed. There a second calendar moves the opening after it has passed,
so the party's node keeps the first opening while a later allegement gets the second. The witness would have had to be eased.

**The fix** deletes the exception. While anything is open, its `settle_from` is the calendar's opening of its date, and nothing else. Three things had leaned on the exception. I foresaw two, and the test of bug 3484 found the first:

- A status says whether its trade was due at any past offset. So an opening that has come is kept among its `due_dates` when it moves.
- Rows were not retimed for an opening that had passed. Now they are, before the new opening, or at once if that has passed too.
- A closed day's fails must not change. Only one kind of list moved an opening across a close: it booked the dates after the last listed day as holidays, which open as they close.
  Such a date now opens as it closes from the start. So a trade whose date lies beyond the calendar's end is no fail of that date, as on any holiday.

**Which tests show it.** `a_date_that_crosses_a_calendar_and_both_openings_shows_the_new_one` and `both_sides_show_an_opening_that_is_moved_after_it_has_passed`, in `simulator/tests/dates.rs`.
The property test of `ledger/src/calendar/succession.rs` checks that no list changes the date on which a date fell due. The witness is as strict as it was.

**What it cost.** A node with a very large book stops to retime it if governance moves an opening from one past time to another.
