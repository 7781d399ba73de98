# 3226: offers due at night were under no date

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** `offers list --date` showed an offer that fell due between two business days under neither.

**The cause.** It asked for the span from the opening to the close.

**The fix.** It asks from the close before, as a statement does. So do the console and Python's `offers`.

**Which test shows it.** `an_offer_that_falls_due_at_night_is_listed_under_the_next_date` failed without the fix. The console's part has no test.

**What it cost.** Nothing.
