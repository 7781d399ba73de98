# Bug 302: a node that restored was sent no trades

**How it showed.** A cash issuer was restoring a large store over a slow link. It was ready and current, but after a few seconds every trade
that needed it went unanswered until it expired, and no alarm was raised.

**What caused it.** A node told the sequencer how far its disk reached only before it began a backup, and the whole of a restore counted as the middle of one.
So did a long upload, or a request that hung. The sequencers kept all of the node's envelopes meanwhile. Once those filled `spare_bytes`, the leader passed over whatever was sent to it.

**How it was fixed.** The node now syncs and reports at least once in each `backup_interval_ms`, and every 10 s at most, on a timer that runs beside whatever
it awaits of the object store. It reads the offset that it will report before it flushes. The simulator's participant reports between the turns of a long backup too.
A member can still withhold its reports, so the leader now raises `SPARE_FULL` whenever it passes a submission over for lack of that room, and names the recipients that are behind.
The client of such a submission is answered as before, when it expires.

**Which tests show it.** `a_node_whose_backup_never_ends_is_still_sent_its_trades` runs on real processes, and
`a_leader_that_passes_submissions_over_for_lack_of_spare_room_names_who_is_behind` on the sequencer's core. Both failed before the fix.

**What it cost.** A node syncs its store once more in each interval that a backup or a restore outlasts. There is one more alarm.
