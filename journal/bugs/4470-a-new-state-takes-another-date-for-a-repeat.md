# 4470: a new state takes another date for a repeat

**Who found it.** A model's reading of the fix of bug 3421, which leaves it.

**How it showed.** If an instruction matched an undated offer, a gateway with a new state takes one with any past date for its repeat.

**Why it stood.** No fix exists in the gateway. Instructions with different dates make the same undated offer, so a new state must accept both or reject the true repeat, which was bug 3421. The ledger would have to store the date.

**The fix.** [Only a date code makes an offer without a date](../the-ledger-keeps-what-the-gateway-needs.md#no-date), so no date can repeat one.

**Which test shows it.** `a_new_state_knows_the_repeat_of_an_instruction_without_a_date_and_takes_no_date_for_it`, and its script.
