# 4470: a new state takes another date for a repeat

**Who found it.** A model's reading of the fix of bug 3421, which leaves it.

**How it showed.** If an instruction matched an undated offer, a gateway with a new state takes one with any past date for its repeat.

**Why it stays.** No fix exists in the gateway. Instructions with different dates make the same undated offer, so a new state must accept both or reject the true repeat, which was bug 3421. The ledger would have to store the date.

**Which test shows it.** Its script, which is expected to fail.
