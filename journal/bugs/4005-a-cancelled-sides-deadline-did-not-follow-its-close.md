# 4005: a cancelled side's deadline did not follow its close

**Who found it.** An independent test of offers and dates.

**How it showed.** A side instructed until the close and cancelled. The close was brought forward, and the counterparty's instruction stayed open until the old one.

**The cause.** A new calendar passed over withdrawals, whose end ends the others' instructions.

**The fix.** A withdrawal follows the close if an open instruction names its sender. An issuer's stays, since it must last as long as the release that it revokes.

**Which test shows it.** `the_deadline_of_a_side_that_has_cancelled_follows_the_close` failed without the fix.

**What it cost.** Two reads for each withdrawal, at a new calendar. It needs format 6.
