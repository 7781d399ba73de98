# 3401: the repair of twins cancelled an offer that nobody had cancelled

**Who found it.** An independent, model-run test of the fixes to offers and recovery.

**How it showed.** After the upgrade a second offer was cancelled and a priority was back to normal, with no alarm.

**The cause.** Under format 5 a change had hit the offer with its number at the other twin. The repair took that for the party's word.

**The fix.** No store says which offer was meant, so the stricter side still wins. Each offer whose amendments differed is now named in the log, and raises `OFFERS_DIFFER` for 24 hours, even if it has ended.

**Which test shows it.** `a_cancellation_that_hit_another_offer_at_a_twin_has_both_named`, in `simulator/tests/twins.rs`. It was not run without the fix; the finder saw the script in `checks/breaches` fail.

**What it cost.** The party must make the offer again. Offers that were rightly cancelled at one twin are named too, so the older test of the repair now expects the alarm, and its end.
