# 3203: a lifted hold bound a side to the cut-off

**Who found it.** An independent, model-run test of the core.

**How it showed.** After the cash cut-off, a side without a date released its hold. It waited with `KIND_CLOSED`, though the only side with a date had no cash.

**The cause.** The node joined a counterparty's date to the hours of its own party's legs. No vote goes by that window.

**The fix.** A side without a date takes the hours from the legs that it shares with sides that have one.

**Which test shows it.** `an_amended_side_without_a_date_is_bound_only_by_the_hours_of_those_with_one` failed without the fix. The script 3203 now holds.

**What it cost.** It waits for `govern upgrade`, since the window is stored.
