# 4485: a hold without an id takes no revision before the upgrade

**Who found it.** It was left by the fix of [3463](3463-two-kinds-of-hold-took-no-revision.md), and a model-run test of such remainders showed it.

**How it shows.** Under format 5, a release stalled and was given up. A hold that named the revision before was confirmed, and the payment then settled.

**The cause.** Such a hold is taken for a retry. The fix of 3600 needs the record of the last change, which format 5 lacks.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
