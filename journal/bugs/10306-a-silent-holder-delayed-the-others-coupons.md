# 10306: a silent holder delayed the others' coupons

**Who found it.** An independent test of custody and events.

**How it showed.** A custodian with 40,000 accounts was down, or suspended, when the issuer's cash came. Another holder waited over 40 s for its five payments.

**The cause.** A turn that needs a silent member left the window once its release was in the log. An issuer makes no release, so each turn kept its place for 250 ms, in a window of at most 256. A barred instruction's turn was not told apart at all.

**The fix.** Such a turn, and a barred one's, leaves the window when the log takes the instruction from its waitlist, with a release or without. Forgoing the turn at once would leave those notices unpaced.

**What it cost.** Nothing that is stored changes. The wait still grows with the silent holder's accounts, by one notice for each. In the script it was 20 to 21 s in three runs, on a very busy machine. Its control was not run.

**Which tests show it.** `the_turns_of_a_silent_or_suspended_holders_many_payments_hold_up_no_others`, and script 10306.
