# 10101: the archive's budget turned an outage of the store into a lasting halt

**Who found it.** An independent test of the sequencers and the archive.

**How it showed.** The store came back with less room than the backlog. The archive stood at 190% of its budget, and every trade got `OVERLOADED` for good.

**The cause.** There were three tests for "work is refused". Admission counted the backlog and the budget. Skipping and health ([10506](10506-status-said-that-trades-settle.md)) counted only the backlog, which a refusal keeps from growing.
Uploads counted nothing. And only the leader knew the archive's size, as a by-product of pruning, so a new leader took trades between 80% and 90%.

**The fix.** `Archiving::restraint` is the one test. Every replica measures the archive each second, in a job of its own, since any may upload or lead next. At first a new leader also refused from 80%, as the last may have done. That [halted a ledger that had never reached 90%](12852-a-new-leader-refused-every-trade-below-the-mark.md), and was undone.
Uploads stop at the budget, which then counts as a full store, so the backlog is [skipped](3735-a-backlog-exceeds-the-stores-room.md) once backups cover it.

**A first design was worse than the bug in one case.** It stopped uploads for good. A member that is down keeps a backlog from being skipped. The others' anchors move only if the archive's end does, so nothing could be pruned until it was back, even in a store with ample room, where the old code healed.
So uploads stop only for as long as a member may go without a backup before it is named, a quarter of an hour by default. By then those that run have stored theirs, which is what the room was kept for.
Keeping the absent member's envelopes apart straight from the backlog would need no such wait, and never pass the budget. It must page the whole backlog in, and was not built.

**What it costs.** With a budget, each replica makes two more listings a second. An outage that overruns the budget now ends in a skip, which gives up older backups' use. If a member is down as well, new work waits that quarter of an hour longer than it did, and the archive then passes its budget as before.
It also passes it to record a resumption. No format changes. Speed was not measured.

**Which tests show it.** Its script, and in `sequencer/src/tests/budget.rs` those of a backlog, with and without a member down.
