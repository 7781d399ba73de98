# 12002: a cancellation waited a minute behind cancelled offers

**Who found it.** An independent, model-run test of the participant's core at its limits, on real processes.

**How it showed.** A member cancelled 15,000 unmatched offers. A cancellation that it then had to pass on reached the third side after 90 s. That side's high priority kept its cash meanwhile, and a funded payment expired.

**The cause.** Each cancelled offer leaves a row that is owed to the counterparty. A node sent 16 of those to a member in a round, and rounds are 50 ms apart.

**The fix.** Up to 256 are on their way at once, and a round sends only those that are not. See [the pace of reminders](../the-pace-of-reminders.md).

**What it cost.** A round may make 256 messages for each member that is owed so many, on the thread that votes. No format changed. The rows still go in the order of their keys, so one waits a second for each 5,000 that are owed ahead of it, at best.

**Which tests show it.** The script 12002, and `a_cancellation_does_not_wait_long_behind_many_others`.
