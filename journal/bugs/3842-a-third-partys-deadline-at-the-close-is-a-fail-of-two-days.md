# 3842: a third party's deadline at the close was a fail of two days

**Who found it.** It is what the fix of 3483 left.

**How it showed.** A trade of three sides ended at a close, by the deadline of one. A side that had no leg with that one listed the expiry on the next day.

**The cause.** Only counterparties and the coordinator are sent a party's allegement. The others heard of the end just after the close, by a notice that named no time.

**The fix.** From format 6 that notice names the earliest deadline that its sender knew. It counts if it is sequenced within 5 s of that deadline, or of the end of an attempt that was in flight then. A statement waits for the same offset, so no later notice changes it, and it depends on no other member. Telling every side the deadline beforehand was rejected: with the coordinator down, a side could not learn of an extension (argued).

**Which test shows it.** `a_side_counts_an_expiry_to_the_deadline_of_a_party_with_which_it_has_no_leg` failed without the fix. `word_of_an_expiry_changes_no_day_whose_fails_are_final` guards the bound.

**What it cost.** A notice of format 6. A statement that is asked for just after the close waits for up to 5 s, and for attempts in flight, if the party has open instructions.

**What is left.** [4104](4104-an-expiry-that-a-node-passes-on-late-is-a-fail-of-two-days.md).
