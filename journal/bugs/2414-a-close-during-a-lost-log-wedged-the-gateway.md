# 2414: a close during a lost log wedged the gateway

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A day closed while the log was lost. The gateway then began afresh four times a second, and `statement` failed for that date and
the next.

**The cause.** Both read balances at the close, which was an offset that had been given up.

**The fix.** `Client::offset_at` gives the offset at which the ledger stood during such a time, and both read there. Statements that were sent in the
lost time are sent afresh under other ids.

**What is left.** A close at an offset that both histories may have used, after a fork with a slow clock, cannot be read. It gets an admi.007.

**Which test shows it.** `a_close_in_lost_history_has_statements_and_a_new_state_repeats_them`.

**What it cost.** A few more calls for each statement.

**Why that stays.** The node refuses an exact read at such an offset, since a caller may mean either history. The admi.007 reports the gap. Adding the stream's movements to the balances at the last shared offset should give that close (argued). It has not been built.

What is left is now bug 4467.
