# 3421: a new state rejects an instruction that matched an undated offer

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** After a lost state, the repeat of an instruction that had matched an offer without a date was rejected with `REFE`, and then
settled.

**The cause.** Only the state knew that the offer had been made without the date.

**The fix.** If the reference is taken, the date has come and the state knows no other instruction under it, the gateway asks the node again without
the date.

**Which test shows it.** `a_new_state_knows_the_repeat_of_an_instruction_that_became_an_offer_without_a_date`.

**What is left.** The ledger does not keep that date, so a new state takes the first repeat with any date that has come.

**Why that stays.** Only the lost state had that date, and it has no effect on the offer. The repeat changes nothing on the ledger, and gets the true status.

What is left is now bug 4470.
