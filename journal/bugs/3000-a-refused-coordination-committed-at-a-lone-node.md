# 3000: a refused coordination committed at a lone node

**Who found it.** An independent, model-run check of clients' records against the promises.

**How it showed.** A repeat with a later expiry was taken. The first call got `REFUSED`, and the trade committed.

**The cause.** Only an earlier expiry was turned away, by one rule for a replica's memory and another for the log.

**The fix.** One rule covers both: while a coordination stands, any other expiry under its id is a conflict. From format 6, the first that twins log stands.

**Which test shows it.** `a_twin_refuses_an_earlier_expiry_than_that_of_a_coordination_which_the_other_holds` had demanded that a later expiry be taken, and now demands the conflict. It and `of_two_expiries_that_twins_take_at_once_the_first_in_the_log_stands` failed without the fix.

**What it cost.** A coordination with corrected sides must give the standing expiry too, or none. Until format 6, of two calls that reach both twins at once the later expiry wins.
