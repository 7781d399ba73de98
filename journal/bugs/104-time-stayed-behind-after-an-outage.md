# Bug 104: time stayed behind after an outage

**How it showed.** After all nodes had been down for 25 s, ledger time stayed 25 s behind every clock, and a mandate that had expired moved cash
(`checks/breaches/104-time-stays-behind-after-an-outage.py`).

**What caused it.** A follower sets its idea of the time by the entries that it receives. It also did so by the old entries with which a new leader
brought it up to date. If that leader stalled before it had stamped anything, and the follower was elected, it counted on from before the outage,
and made up the difference at one per cent.

**How it was fixed.** Only an entry of the present term sets the clock. A replica that has seen none starts from the wall clocks, as it does after any outage.

**Which test shows it.** `old_entries_that_bring_a_follower_up_to_date_do_not_set_its_time_back`. Before the fix it found time 25.5 s behind.

**What it cost.** Nothing that we know of.

**A case that the fix missed.** A leader that is frozen through the outage wakes in its old term, so its old entries are of the present term. They set the clocks of followers that had restarted, and time
stayed 25 s behind once one of those was elected. An entry now sets the clock only if it is beyond the floor of the replica's restart, and the log is not in doubt.
`old_entries_of_a_leader_that_was_frozen_do_not_set_time_back` failed before that.
