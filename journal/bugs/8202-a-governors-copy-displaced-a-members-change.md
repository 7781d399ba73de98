# 8202: a governor's copy displaced a member's change

**Who found it.** [A reading](../reviews/review-tests-freezes-and-the-bookkeeper.md) of the fix of 2001. No release had it.

**How it would show.** At `resume-log`, a lapsed or unsigned copy in a governor's folder took the place of the change that members had handed back. The leader passed over it, so that change and all after it stayed lost.

**The cause.** Where the two differed, the governor's counted, although only the member's is known to have been in the log.

**The fix.** The member's counts. [The entry](../members-hand-back-lost-changes.md) has its price, which is 8205.

**Which test shows it.** `a_governors_lapsed_copy_does_not_displace_a_change_that_a_member_hands_back`, among the sequencer's.
