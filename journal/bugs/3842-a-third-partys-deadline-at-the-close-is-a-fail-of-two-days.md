# 3842: a third party's deadline at the close is a fail of two days

**Who found it.** It is what the fix of 3483 left.

**How it shows.** A trade of three sides ends at a close, by the deadline of one. A side that has no leg with that one lists the expiry on the next day.

**The cause.** Only counterparties and the coordinator are sent a party's allegement. The others hear of the end just after the close.

**Why it is open.** The notice of the expiry could name the deadline, but it comes when the day's statement is final, which it would then change. So every side must know the earliest deadline beforehand, and of every extension in time, though the coordinator's node may be down. This was argued, and no fix was built.

**Which test shows it.** `a_side_counts_an_expiry_to_the_deadline_of_a_party_with_which_it_has_no_leg` is expected to fail.
