# 2853: an offer left its date when the opening moved

**Who found it.** An independent, model-run test of the design, at `85bf3a9d`.

**How it showed.** After a day's opening was put off, `offers list --date` had the offer under no date.

**The cause.** The filter compared the old opening with the new hours.

**The fix** (`182f0f99`). The filter goes by the date's present opening, also for offers that are over, and before the upgrade.

**Which tests show it.** `an_offer_is_listed_under_its_date_after_the_opening_has_moved_even_before_the_upgrade` in `crates/simulator/tests/dates.rs`. The script 2853 holds.

**What it cost.** One more read for each dated offer in a listing.
