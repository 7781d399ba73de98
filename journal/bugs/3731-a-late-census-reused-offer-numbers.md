# 3731: a late census reused offers' numbers

**Who found it.** It was a lead from a reading of the repair of 2607.

**How it showed.** One of two twins that had drifted was down at the upgrade, and the other took new offers. When the first came back, older offers were given those numbers. A feed tells offers apart by them.

**The cause.** The new numbers began after the highest that either twin had at the upgrade.

**The fix.** They begin after the offset of the census, which all replicas know alike and no count has reached.

**Which test shows it.** `a_late_census_gives_no_offer_a_number_that_another_has_had`.

**What it cost.** At a member whose twins had drifted, numbers have 16 digits from then on. They stay below 2^53.
