# 4481: a cancellation that hit the wrong offer is kept

**Who found it.** It was left by the fix of [2607](2607-twins-diverge-and-a-cancelled-offer-settles.md), and a model-run test of such remainders showed it.

**How it shows.** A party whose twins had drifted made 200 offers, and cancelled one. After the upgrade, both twins showed a second as cancelled.

**The cause.** The cancellation named a number that the twin had given to another offer. No store says which was meant, so the repair takes the stricter side.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
