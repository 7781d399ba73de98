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

**The long case at full size.** `bench --seed 27 --seconds 1200 --history 120 --fault 1020000:wipe:p001:1000` was tried with a release build of `e71ba06`, on 32 cores that other work had loaded to 260 to 320.
The whole cluster got about two of them, and could not keep up. After less than three minutes the lead had changed some thirty times and 128 nodes were behind or waiting, so the run was stopped, long before its fault.

The same command with `--scale 0.2` ran to its end, at a load of 90 to 340, with 30 participants, 10 million contracts and 800 trades a second. Every guarantee held, over 961,578 trades. The archive stayed between 139 and 152 MiB, and no sequencer raised an alarm.
The cash issuer's only replica was wiped after 17 minutes, and a new trade with it committed 1.8 s after its start. All was normal after 3 s. The 168 fundable trades that failed timed out, and were due within the two seconds around the wipe.
Its store had only about 110 MiB, so the restore was too short to fill `spare_bytes`, and this run does not show the fix. The script 302 does: 815 trades committed during the 56 s that the rest of a restore took.

The full command has since run to its end twice, with release builds of `2809736` and `02b9f3e`, both times on a machine that other work had starved, and the second time with a disk that stalled.
Every guarantee held in both, over 4,801,640 trades each, and a new trade with the cash issuer committed 2.0 s and 10.5 s after its start. But goodput was only 1,513 and 274 a second, so neither shows the peak.

On a quiet machine, with the nodes' data on its disk, a release build of `ac11f11` ran it with seed 2731 at 3,913 trades a second and a p99 of 25 ms. Every guarantee held, over 4,796,969 trades.
A new trade with the cash issuer committed 1.3 s after its start, all was normal after 2.9 s, and every trade of a bystander committed. Of the fundable trades, 145 timed out.
The size of the archive was not recorded in that run.

A release build of `ac0ad77` ran it with seed 4702, beside other work that kept the load between 25 and 87. Every guarantee held, over 4,799,024 trades, at 3,884 a second and a p99 of 883 ms.
The archive was measured every half minute, and from the first minute on it stayed between 958 and 989 MiB. A new trade with the cash issuer committed 2.3 s after its start, all was normal after 3.2 s, and every trade of a bystander committed.
A run of `546e983` with seed 4701, which other work had starved at a load of 200 to 300, also held every guarantee, but committed only 40,028 trades.
