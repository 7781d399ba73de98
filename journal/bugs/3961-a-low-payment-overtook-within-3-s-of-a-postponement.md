# 3961: a low payment overtook within 3 s of a postponement

**Who found it.** An independent test of the fix of 3201.

**How it showed.** A payment of 1 gave way in vain, and two seconds later a low payment took the cash of a normal one.

**The cause.** An account had one contest in 3 s, and kept no order in between.

**The fix.** The bound is on each instruction, and is read from its own attempts. It gives way to all contenders for a quarter of a second, and after that only to those whose own quarter is running. One that has given way keeps its place through its pause, so those behind a stuck trade stay in order too. Nothing gives way more than four times running, which is 1.5 s. The pause after a postponement no longer grows with earlier aborts of other kinds.

**Which test shows it.** `payments_keep_their_order_although_they_or_others_have_just_given_way_in_vain` failed without the fix. `purchases_that_fall_due_one_after_another_in_vain_do_not_starve_a_low_payment` keeps the bound.

**What it cost.** Each old release that would leave a stuck trade short loses two attempts and 0.3 s, where only the first in 3 s did. Two trades that their two payers rank in opposite orders can each lose 1.5 s.
