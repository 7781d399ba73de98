# 10606: one freeze stalled a node that was being restored

**Who found it.** A review of the design suspected it, and an independent test of the limits showed it.

**How it showed.** A wiped node with 60,000 open instructions served after 84 of 271 MiB. After one freeze of an empty account, or a stranger's suspension, nothing committed with it for the 20 s that were watched.

**The cause.** Both reviews read every open instruction on the thread that votes, which waited for each block that only the backup had. The scout of bug 5002 serves only the scheduler's rescan.

**The fix.** [A lifted bar wakes its own list](../a-lifted-bar-wakes-its-own-list.md), and the core walks no book. That entry has the options and the cost. A new calendar still walks the book in the core, and would stall such a node in the same way.

**Which tests show it.** `a_bar_that_stops_nothing_reads_no_instruction_when_it_is_imposed_or_lifted`, and script 10606.
