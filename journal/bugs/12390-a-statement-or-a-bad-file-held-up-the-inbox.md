# 12390: a statement's order or a bad file held up the whole inbox

**Who found it.** An independent, model-run test of the operator's tools, as the gateway's share of bug 10505. One of the connectors met it under a token's quota, as bug 12111.

**How it showed.** While the leader refused new work, a bank asked for a statement and then sent a hold. The hold lay unread until the refusal ended.

**The cause.** The inbox's only loop waited for a read barrier, to fix the end of the statement's period. For the admi.007 of a bad file it asked for the time and a name, as ordinary reads that a quota can delay.

**The fix.** An order is stored without its end, and gets that in its turn, before any page is sent. The same goes for HTTPS. A refusal takes its time from the gateway's own offset, and looks its addressee up as a hold does.
So the loop waits for nothing that a hold would not.

**Which test shows it.** `no_file_waits_in_the_inbox_behind_a_statement_that_waits_for_the_log`.

**What it cost.** One more sync for each order. A statement of the present day may end a little later than its request.
