# Bug 1290: a caller's own calls in progress shut out its cancellations

**This bug is fixed.**

**How it showed.** The documents say that no overload can keep a party from cancelling, holding or revoking. But those calls needed one of the node's 32,768 places, or one of the caller's 256 spare ones, and were told `OVERLOADED` without.

**Why it matters now.** A caller could always take every place with calls that wait. Since [work that can wait](../admission-levels.md) is held for 20 s and not refused, an ordinary batch under overload does so too.

**The fix.** Each caller has a second set of spare places, for the calls that cancel, amend or set mandates. Opening an exchange uses them too, since the Rust library may open one in order to cancel.
Exempting these calls from the bound was rejected, because `min_offset` lets one wait for as long as its token lasts.

**Which test shows it.** `a_party_that_takes_every_place_does_not_shut_out_its_neighbour_or_its_own_retractions` takes the places with coordinations that wait, and then cancels alone and on an exchange.
Only the second failed without the fix, since the first finds the one place that the batch's own stream has given back.
