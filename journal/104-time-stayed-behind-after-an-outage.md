# Bug 104: time stayed behind after an outage

**How it showed.** After all nodes had been down for 25 s, ledger time stayed 25 s behind every clock, and a mandate that had expired moved cash
(`checks/breaches/104-time-stays-behind-after-an-outage.py`).

**What caused it.** A follower sets its idea of the time by the entries that it receives. It also did so by the old entries with which a new leader
brought it up to date. If that leader stalled before it had stamped anything, and the follower was elected, it counted on from before the outage,
and made up the difference at one per cent.

**How it was fixed.** Only an entry of the present term sets the clock. A replica that has seen none starts from the wall clocks, as it does after any outage.

**Which test shows it.** `old_entries_that_bring_a_follower_up_to_date_do_not_set_its_time_back`. Before the fix it found time 25.5 s behind.

**What it cost.** Nothing that we know of.
