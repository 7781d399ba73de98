# 10301: after a lost seed, a member's events and freezes stayed wrong

**Who found it.** The same tests as [10300](10300-a-lost-seed-stranded-a-coupon.md).

**How it showed.** A cancelled coupon stayed announced, and its correction was unknown. A freeze that the issuer had lifted went on rejecting the holder's debits. Repeating the calls did nothing.

**The cause.** The issuer's node counted a member as told once the log had the notice.

**The fix.** From format 8, the member's place in the issuer's events goes back to the start, and each state of its holdings is owed again. See [telling a member again](../telling-a-member-again.md).

**What it cost.** Each issuer sends that member all of its events and freezes again. That was not timed.

**Which tests show it.** The script 10301, and `the_member_learns_of_the_events_and_freezes_that_it_missed`.
