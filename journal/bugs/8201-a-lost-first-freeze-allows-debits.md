# 8201: a lost first freeze allowed debits

**Who found it.** [A reading](../reviews/review-tests-freezes-and-the-bookkeeper.md) of what had been called a limit. No release had it.

**How it would show.** An issuer froze a holder, or an owner its main account, and had never set anything before. `resume-log` gave that up. The holder then submitted with the ticket, and the debit committed.

**The cause.** A resumption froze only what the kept log showed to have been set. That was a guess at what the lost time may have had.

**The fix.** It freezes every account and every instrument. Each party lifts that with one opening of `*`, and `accounts reopen` does so for all of a node's parties. [The entry](../accounts-and-freezes.md#a-freeze-that-the-log-has-lost) has the other options.

**Which test shows it.** Its script in `checks/breaches`, `a_first_freeze_that_is_lost_allows_no_debit` in the simulator, and `the_manuals_commands_work_and_a_freeze_that_the_log_has_lost_allows_no_debit` on real processes. The keepers of the seeds no longer set anything beforehand, and their witness excuses no lost freeze.
