# 2013: offers for one date never matched

**Who found it.** An independent, model-run test of the known issues, at `85bf3a9d`.

**How it showed.** One offer named a day's opening, and the other the time that became its opening afterwards. They stayed unmatched.

**The cause.** Offers were matched only as they arrived.

**The fix** (`182f0f99`). Once the offers have been moved as for [2803](2803-an-extended-day-settled-the-next-days-trades.md), each unmatched offer to receive looks for its match again, the oldest first.

**Which tests show it.** `offers_match_once_the_time_of_one_has_become_the_opening_of_the_others_date` in `crates/simulator/tests/dates.rs`. The script 2013 holds.

**What it cost.** It waits for `govern upgrade`, and takes one look in the book for each such offer at a new calendar.
