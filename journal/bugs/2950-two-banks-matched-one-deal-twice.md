# 2950: two banks matched one deal twice

**Who found it.** An independent, model-run test of the console at `85bf3a9d`.

**How it showed.** One bank offered 50 bonds for 5,000, and the other entered 5,001. Each pressed "Review and match", and the deal settled twice.

**The cause.** The search for duplicates was written for instructions. The form for offers came later and never called it, and the search never read offers.

**The fix.** Both forms share one search and one set of warnings, which run again just before the send. An offer is compared by its securities alone, since the price is what the two sides most often disagree on. When an allegement is answered, any unmatched offer of our own with that counterparty, for the same instrument or quantity, counts too. References are trimmed, a used one is refused, and an allegement must still stand.

Calling the old search from the new form would not have been enough: it compares whole legs, so 5,000 and 5,001 are two deals to it.

**Which test shows it.** The first three tests of `console/offer_guards.rs`, in a real browser.

**What it cost.** A review reads up to 6,000 offers every five seconds. Two users who send in the same instant still see nothing of each other, which is 2016.
