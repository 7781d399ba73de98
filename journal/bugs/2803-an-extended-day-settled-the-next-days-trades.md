# 2803: an extended day settled the next day's trades

**Who found it.** An independent, model-run test of public bug reports, at `85bf3a9d`.

**How it showed.** Governance extended today and put off tomorrow's opening. Tomorrow's trades settled today, at the old opening.

**The cause.** Every client turns a date into its opening. The node knew which date an old opening stood for, but used that only for matching and repeats.

**The fix** (`182f0f99`). At the offset of each new calendar, and of the upgrade, every node moves the `settle_from` of its open instructions, offers and allegements to the date's
present opening. What arrives later is moved as it is filed. So no client changes, and nor do the waitlists or netting. A deadline at a close follows it only to an earlier time.
A date can now pass its deadline, so a hold on an offer no longer compares the two.

| other option | why not |
| --- | --- |
| A date field in the API (argued) | Programs that send offsets, and all that waits at the upgrade, would keep the bug |
| Look the date up at each vote (argued) | Waitlists and the sums of high priorities are keyed by the offset, and another day may take the old opening |

**Which tests show it.** `a_trade_settles_when_its_day_opens_however_that_has_moved` and `what_waits_at_the_upgrade_follows_its_day_whether_that_moves_before_or_after`, among others in `crates/simulator/tests/dates.rs`. The script 2803 holds.

**What it cost.** It waits for `govern upgrade`. Each new calendar reads all that is open in one batch, which has not been timed.

**What is left.** If a new calendar opens one day at exactly another's old opening, a call that was written before the change and arrives after it counts for the former. That was read, and not run.
