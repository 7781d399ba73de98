# 3202: a ring was not netted on a day that was brought forward

**Who found it.** An independent test of netting and business dates.

**How it showed.** A day opened an hour sooner, and its ring was not netted before the old opening.

**The cause.** A candidate rested until the date that it had when it joined the book.

**The fix.** An entry whose window changes is indexed afresh.

**Which test shows it.** `a_ring_is_netted_when_its_day_opens_sooner_than_was_listed`.

**What it cost.** Nothing.
