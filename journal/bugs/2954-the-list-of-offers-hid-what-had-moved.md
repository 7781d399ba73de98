# 2954: the list of offers hid what had moved

**Who found it.** An independent, model-run test of the console at `85bf3a9d`.

**How it showed.** An offer that had settled 30 of 100 was listed as 100, pending or cancelled. One that settled within a tolerance showed cash that was not paid.

**The cause.** The list showed the terms alone.

**The fix.** Once anything has settled, it shows what moved, and what is left.

**Which test shows it.** `the_list_shows_what_has_moved_and_what_is_left`.

**What it cost.** Nothing.
