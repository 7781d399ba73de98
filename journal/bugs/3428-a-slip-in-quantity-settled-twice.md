# 3428: a slip in the quantity still settled twice

**Who found it.** An independent, model-run test of the fixes to the console.

**How it showed.** The buyer entered 500 for 50, and the seller matched that. The buyer then matched the seller's first offer with no warning.

**The cause.** The fix of 2950 counted an offer with another quantity only while it was unmatched, so the warning went just when it mattered.

**The fix.** When an allegement is answered, an offer with that counterparty counts in any live or settled state if it shares two of instrument, quantity and price. So does one that settled in part before it ended.

**Which test shows it.** `a_slip_in_the_quantity_is_still_warned_of_once_the_other_bank_has_matched_it`. It is the script that was seen to fail without the fix.

**What it cost.** More warnings for a bank that often deals alike with one counterparty.
