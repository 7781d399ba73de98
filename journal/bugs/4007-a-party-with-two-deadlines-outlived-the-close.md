# 4007: a party with two deadlines outlived the close

**Who found it.** An independent test of offers and dates.

**How it showed.** A party instructed until the close, and coordinated until an earlier time. The close was brought forward beyond both, and only the counterparty's instruction expired there.

**The cause.** A new calendar looked only at the earlier of a party's two deadlines.

**The fix.** It looks at both, and a close that is put back restores the earlier one.

**Which test shows it.** `a_party_with_two_deadlines_ends_at_a_close_that_has_made_the_later_one_the_earlier` failed without the fix.

**What it cost.** Two reads for each such party, at a new calendar. It needs format 6.
