# 4480: twins that have drifted miss a cancellation before the upgrade

**Who found it.** It was left by the fix of [2607](2607-twins-diverge-and-a-cancelled-offer-settles.md), and a model-run test of such remainders showed it.

**How it shows.** Twins of format 5 drifted, and every node then got this build. An offer whose cancellation had been confirmed settled at the twin.

**The cause.** Until format 6 a change names its offer by number, and the repair runs only once both twins have run after the upgrade.

**The fix.** Since [no earlier format trades](../one-format-trades.md), no change names an offer by its number any more. A cancellation that the release of format 5 had given to one twin alone could still be overtaken just after the upgrade, so an offer from before it now settles only once every replica has answered a roll call.

**Which test shows it.** `an_offer_that_one_twin_has_cancelled_does_not_settle_at_the_other_however_late_the_first_is`. Its script could no longer set up, and is deleted.
