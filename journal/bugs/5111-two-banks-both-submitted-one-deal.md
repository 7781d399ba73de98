# 5111: two banks that both submitted one deal settled it twice

**Who found it.** An independent, model-run test of the console. [5110](5110-the-console-said-more-than-the-node-had.md) has the first fix.

**How it showed.** Each bank held the other's mandate. Both users ticked that the other would not submit, and both trades committed.

**The cause.** Nothing pairs two submitted trades, and the warning could be waived at both ends.

**The fix.** If another side's mandates cover all of the party's legs, and its name sorts first, the review cannot be waived, and leads to an offer. Of any two banks that could both submit, just one now can, and they need no message to agree on which.
A side whose mandates do not cover the legs no longer causes a warning.

Refusing at both ends was simpler, and would have taken trades under mandates from every pair that trusts each other. An id that both derive from the terms would make two deals on the same terms one, and ids are each submitter's own.

**Which test shows it.** `of_two_banks_that_could_both_submit_a_deal_only_one_can_waive_the_warning`, in a real browser.

**What it cost.** The later-named bank enters such a deal as an offer or by instructions, even if the other's limits are too low for it. A program's trade is not covered, so the first bank is still asked.
