# 4464: a new state confirms an open repo as a trade

**Who found it.** A model's reading of the fix of bug 2416, which leaves it.

**How it showed.** A gateway that has lost its state confirms an open repo as `TRAD`, unless it is sent again first.

**Why it stood.** No fix exists in the gateway. A repo and a trade make the same offer, so a new state has the same input for both, and a sese.025 must name a type. The ledger would have to store a new field.

**The fix.** The ledger keeps the type, in [the offer's note](../the-ledger-keeps-what-the-gateway-needs.md#the-note). An offer from before format 7 has none.

**Which test shows it.** `a_new_state_confirms_only_the_part_that_moves_and_as_it_was_instructed`, and its script.
