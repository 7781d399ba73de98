# 4486: a restart gives a grant a false conflict before the upgrade

**Who found it.** It was left by the fix of [3465](3465-an-old-revocation-stopped-a-grant-before-the-upgrade.md), and a model-run test of such remainders showed it.

**How it shows.** Under format 5, a grantor revoked a mandate with a total, listed its mandates, and changed another. After a restart, a grant of the first as of that listing got `ID_CONFLICT`.

**The cause.** Until format 6 the times of revocations are only in memory.

**The fix.** It cannot occur, since [no earlier format trades](../one-format-trades.md): under format 5 this build takes no change.

**Which test shows it.** `until_the_upgrade_every_change_is_refused_and_reads_are_answered`. Its script could no longer set up, and is deleted.
