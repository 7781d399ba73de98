# 4240: a cancellation that was passed on twice showed as an allegement

**Who found it.** The short form of the outside check, by its rule I7.

**How it showed.** One of three sides cancelled as an attempt began. Another side was shown a withdrawn allegement from the coordinator, who had made none.

**The cause.** A withdrawal is shown if it replaces a row. Since the fix of 4004, one that is passed on can replace its own hidden copy.

**The fix.** It stays hidden if what it replaces was a hidden withdrawal.

**Which test shows it.** A new assertion in `a_cancellation_that_was_passed_on_outlasts_the_deadline_which_its_coordinator_had_then`, which has been run only with the fix.

**The cost.** None.
