# 10603: an opened account stayed frozen for its instructions

**Who found it.** A review of the design suspected it, and an independent test of the limits showed it.

**How it showed.** Beside 150,000 open instructions, an account was opened 3.4 s before a funded payment's deadline. The payment was never tried, and expired.

**The cause.** The freeze had begun a lap of all timers, at 20,000 a second, and the opening only asked for another after it.

**The fix.** [A lifted bar wakes its own list](../a-lifted-bar-wakes-its-own-list.md), and the core walks no book. That entry has the options and the cost.

**Which tests show it.** `a_bar_that_stops_nothing_reads_no_instruction_when_it_is_imposed_or_lifted`, and script 10603.
