# 4464: a new state confirms an open repo as a trade

**Who found it.** A model's reading of the fix of bug 2416, which leaves it.

**How it showed.** A gateway that has lost its state confirms an open repo as `TRAD`, unless it is sent again first.

**Why it stays.** No fix exists in the gateway. A repo and a trade make the same offer, so a new state has the same input for both, and a sese.025 must name a type. The ledger would have to store a new field.

**Which test shows it.** Its script, which is expected to fail.
