# 10602: freezes silenced a member with a middling book

**Who found it.** A review of the design suspected it, and an independent test of the limits showed it.

**How it showed.** Beside 1,000 waiting instructions, 5,000 freezes took 13 s of processor time, and some of a stranger's payments were refused. Beside 3,000 they hurt nobody.

**The cause.** Each change walked a first page of 1,024 timers. Only a longer walk was stored, and so shared.

**The fix.** [A lifted bar wakes its own list](../a-lifted-bar-wakes-its-own-list.md), and the core walks no book. That entry has the options and the cost.

**Which tests show it.** `a_bar_that_stops_nothing_reads_no_instruction_when_it_is_imposed_or_lifted`, and script 10602.
