# 2707: a forgotten price was no near miss

**Who found it.** An independent, model-run test of a custodian's week.

**How it showed.** An offer free of payment and the same trade against payment showed no near miss.

**The cause.** The missing amount counted as a second difference.

**The fix.** Amounts are compared only if both offers have one. The node also looks for a free offer behind one with another currency and amount.

**Which test shows it.** `a_near_miss_names_its_one_field_at_both_sides`, in a new case. It was written with the fix, and only the script was run without that.

**What it cost.** One more look into a book.
