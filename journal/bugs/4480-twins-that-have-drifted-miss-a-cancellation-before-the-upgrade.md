# 4480: twins that have drifted miss a cancellation before the upgrade

**Who found it.** It was left by the fix of [2607](2607-twins-diverge-and-a-cancelled-offer-settles.md), and a model-run test of such remainders showed it.

**How it shows.** Twins of format 5 drifted, and every node then got this build. An offer whose cancellation had been confirmed settled at the twin.

**The cause.** Until format 6 a change names its offer by number, and the repair runs only once both twins have run after the upgrade.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
