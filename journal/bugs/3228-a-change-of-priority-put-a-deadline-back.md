# 3228: a change of priority put a deadline back

**Who found it.** An independent, model-run test of the business dates.

**How it showed.** Governance brought a close forward while a change of an offer's priority was on its way. The offer got its old deadline back, and settled on the next day.

**The cause.** The notice carried the deadline that its node had read, whether or not the call had named one.

**The fix.** From format 6, a notice that does not change the deadline says so, and the core keeps the one that it has.

**Which test shows it.** `a_change_that_crosses_an_earlier_close_does_not_put_the_deadline_back` in `simulator/tests/late_changes.rs`.

**What it cost.** Nothing.
