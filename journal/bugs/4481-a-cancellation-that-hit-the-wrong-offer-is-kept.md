# 4481: a cancellation that hit the wrong offer is kept

**Who found it.** It was left by the fix of [2607](2607-twins-diverge-and-a-cancelled-offer-settles.md), and a model-run test of such remainders showed it.

**How it shows.** A party whose twins had drifted made 200 offers, and cancelled one. After the upgrade, both twins showed a second as cancelled.

**The cause.** The cancellation named a number that the twin had given to another offer. No store says which was meant, so the repair takes the stricter side.

**The fix.** This build names no offer by its number, since [no earlier format trades](../one-format-trades.md). What the release of format 5 has already done cannot be undone: both offers end as cancelled, `OFFERS_DIFFER` names them, and the changelog says so.

**Which test shows it.** `a_cancellation_that_hit_another_offer_at_a_twin_has_both_named`. Its script had this build cancel under format 5, and is deleted.
