# 3502: a ring of five was not netted beside later fails

**Who found it.** An independent test of the fixes to netting. It came with the fix of 3200 and was in no release.

**How it showed.** A ring of five did not settle if each bank also awaited eight receipts from a bank without cash.

**The cause.** Each host went round its own credits, so the ring closed only if all chose its link in one proposal.

**The fix.** In a third of the log's seconds, every host takes its oldest credit, as format 5 mostly did. And one proposal of each member may backtrack: the agent strikes what a host declines, and asks only those again that had counted on it. At first that did nothing, since the sequencer took the repeated question for a copy. We rejected telling a host which link was declined, since that would show who is short.

**Which test shows it.** `a_ring_of_five_is_netted_among_earlier_and_later_fails`. We saw its second case fail while backtracking did nothing, and have not tried the first without the fix.

**What it cost.** Up to 16 proposals live longer. A ring that is neither the oldest nor the newest takes about 0.2 s for each fail beside it. We have not timed a large gridlock.
