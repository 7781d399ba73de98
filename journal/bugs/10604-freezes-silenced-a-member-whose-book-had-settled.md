# 10604: freezes silenced a member whose book had settled

**Who found it.** A review of the design suspected it, and an independent test of the limits showed it.

**How it showed.** After a coupon for 100,000 accounts had been paid, 300 freezes silenced the custodian for 5 to 6 s.

**The cause.** A page of the review counted only live timers, so each freeze crossed the tombstones of all those payments.

**The fix.** [A lifted bar wakes its own list](../a-lifted-bar-wakes-its-own-list.md), and the core walks no book. That entry has the options and the cost. A list is read by points, so it crosses no tombstone either.

**Which tests show it.** `a_bar_that_stops_nothing_reads_no_instruction_when_it_is_imposed_or_lifted`, and script 10604.
