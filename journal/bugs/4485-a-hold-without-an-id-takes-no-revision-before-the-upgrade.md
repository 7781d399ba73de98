# 4485: a hold without an id takes no revision before the upgrade

**Who found it.** It was left by the fix of [3463](3463-two-kinds-of-hold-took-no-revision.md), and a model-run test of such remainders showed it.

**How it shows.** Under format 5, a release stalled and was given up. A hold that named the revision before was confirmed, and the payment then settled.

**The cause.** Such a hold is taken for a retry. The fix of 3600 needs the record of the last change, which format 5 lacks.

**The fix.** It cannot occur, since [no earlier format trades](../one-format-trades.md): under format 5 this build takes no change.

**Which test shows it.** `until_the_upgrade_every_change_is_refused_and_reads_are_answered`. Its script could no longer set up, and is deleted.
