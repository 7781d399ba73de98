# The log at twice the target

**The problem.** The target is 20,000 instructed trades a second over three sites, and its swing reaches 30,000. The participants cannot yet offer that, so nothing showed whether the log could carry it.
The example `wheel` runs real sequencers, disks and archive under members that only read and answer. The goal was 40,000 a second for 500 members at a p99 of 250 ms, with the leader's loop under half busy.

**The goal was missed at first,** and [the rate was later reached in most runs](#where-it-stands), but not the loop's share. With fronts the log held 30,000 a second for 150 members, with the loop about 60% busy. These runs were on 32 quiet cores, with all files in memory, three alternate runs each.

| trades/s, members | build | the leader's loop, % | its MB/s out | p50 and p99, ms |
| --- | --- | --- | --- | --- |
| 4,000, 150 | `28047151`, before fronts | 32 to 35 | | 89, 98 |
| 20,000, 150 | the same | 42 to 55 | | 138, 274; 120, 172; 157, 411 |
| | `d1f5083f`, with fronts | 48 | 114 | 121 to 122, 176 to 187 |
| 30,000, 150 | `28047151` | 58 to 61 | | 127, 174; 135, 207; and one collapse |
| | `d1f5083f` | 58 to 63 | 171 | 129 to 132, 178 to 186 |
| 20,000, 1,000 | `28047151` | 58 to 61 | | 128, 183; 125, 201; 1,321, 3,005 |
| | `d1f5083f` | 63 | | 125, 186; and two runs with medians of 651 and 1,026 |
| 40,000, 500 | `4b82a051`, before this work | 51 to 80 | 210 to 308 | 33 to 73% of the trades ended |
| | `28047151` | 55 to 69 | 362 to 450 | 65 to 77% ended |

In each bad run with 1,000 members the lead had moved, and why is not known. At 40,000, replicas' loops stalled for 0.2 to 1.9 s, after which the relays were off and the leader sent up to five copies.
The cause of those stalls was not found then. The runs lasted 16 s, all of it while some 12 GB of memory and files were touched for the first time, so that was our suspect. `wheel` now has a warm-up, and shows page faults and each second's longest wait.

## The roofline

A trade is 4.3 records and 2,750 bytes. At 40,000 a second that is 110 MB/s into the leader, and 220 out if it sends the least, one copy to each other site. One core hashes that twice and copies it twice in under a tenth of its time.
So the hardware's limit is the leader's link, and all of the loop's time beyond a tenth is bookkeeping: at half a core, 2.3 µs for each record.

**A trade crosses between sites seven times, which is the least** for three commits in turn under one leader. The bank's notice goes to the leader (1). Each of the next two rounds takes two, wherever its member is: a far site knows of a commit after one crossing
and needs one to answer, and the leader's site knows after two and needs none. The verdict then reaches a far party in one, and one in the leader's site in two.
To count them on a busy machine, we took the slope. From a round trip of 40 ms to one of 140, the median of `bench` rose from 280 to 604 ms, which is 6.5 crossings, and that of `wheel` from 230 to 564, which is 6.7.

We had believed in twelve, because a verdict seemed to take 37 ms from its timestamp to its first reader. But ledger time trails the wall clock by a crossing, since it follows the median of clocks that are heard that late: with 70 ms a crossing,
the least such span was 145 ms. Fewer than seven would need the counterparty to act on previews of uncommitted notices, as the mediator does on votes.

## What a study had tried

These are its runs at 40,000 a second, on ten cores of a busy machine. **They wrote no log and no archive,** and a record of many trades had one tag and no timestamps of its own.

| design | loop | thousand packets/s | MB/s out | p99, ms |
| --- | --- | --- | --- | --- |
| as it was, with 150 members | 67% | 61 | 306 | only 33,400/s settle |
| wider windows | 72 to 80% | 80 | 340 | 270 to 343 |
| and digests in place of payloads, emulated | 73% | 95 | 47 | 159 |
| or fronts | 72% | 24 | 356 | 284 |
| or up to 64 trades in a record | 49% | 85 | 320 | 186 |
| fronts, such records and two copies | 44% | 23 | 235 | 158 to 203 |

With the log written to memory, the last held 30,000 at a p99 of 210 ms and a loop of 40%. Without such records one run had 305 ms and 53%, and one collapsed.

## What was built, and what each gains by itself

| change | how we knew | gain |
| --- | --- | --- |
| **Windows follow the quota.** A member's unsettled weight may be an eighth of a second of it, and its unread requests have a floor | 4 MiB last a counterparty 55 ms, and each new leader began every reader at 512 requests | A sender of 80,000 submissions a second waits for no window, in simulated time. Not timed by itself |
| [One mediator sends](one-mediator-sends.md) | | 1.06 verdicts a trade, from 3.00 |
| **Tags are in hash chains,** as in LZ77, and are fetched in batches | They were a fifth of the loop's samples: six probes a tag, four keyed hashes, and a removal | A leader's work for one tag, in a window of 1.6 million, fell from 1,365 to 1,573 ns to 424 to 541, and with the batches to 234 to 325. Three alternate runs of that structure alone, on a busy machine |
| **Two copies.** While the log is heavy the leader's neighbour passes one far site's on | The leader's link fills first | Two copies for three, in simulated time. A stall of that neighbour now holds up commits, until the leader sends directly after 140 ms |
| **A relay is given up only if its follower has stopped,** while another goes on. No empty append overtakes it | A late answer switched relays off, so a saturated leader sent five copies | With far sites 150 ms late it stays under 2.3 copies, in simulated time. On a machine where replicas stall for longer than 140 ms, it still sent four or five |
| **A follower that is far behind gets a narrow window,** which widens until it gains | On 20 machines a site's return cost more than its loss. Two full windows are 32 MB | In simulated time, with a link of 200 MB/s that the log half fills, commits took up to 50 ms and not 691. Catching up took 3.0 s and not 1.5. Whether this was what the machines suffered is not known |
| **No zeroed buffer for a write** | The disk's thread spent most of its samples on page faults. jemalloc zeroes a large block by unmapping it | Timed only with the beat |
| A reader rests for 8 ms at most, and not 20 | A trade waits out two rests | Not measured by itself. We reckon 13 ms off the median at the target, for a third more wake-ups of readers |
| **A beat.** Entries are 5 ms apart from 9,000 trades a second, and 1 ms at 4,000 | Within one site each replica synced about a thousand entries a second | See below |

The beat was timed with `bench`: four sequencers in one site, 12 participants and a counterparty, at 9,000 a second. In its one quiet run, sequencers took 236 µs a trade against 403, all nodes 924 against 1,241, and the p99 was 110 ms against 105 to 141.
Two runs in which the host held processors back had 1,085 and 1,204 µs, and p99s of 150 and 179. The build had the three changes before it too, and the figures against it are from another machine of the same kind. Between sites entries were 5 ms apart already.

Windows for everybody, eight times as wide, were the study's trial. They would let 500 members have 48 GB waiting at the leader, so the quota decides, which governance has already sized for the member's load.

## The stalls

A trial build printed each turn of a loop that took over 30 ms. There were two kinds.

| who stalled | for | the cause | the fix |
| --- | --- | --- | --- |
| all followers in the same second | 0.9 to 1.8 s | [Releasing kept envelopes was quadratic in the members](bugs/8601-releasing-kept-envelopes-was-quadratic.md) | They are seldom copied, and decoded a few times at most |
| all six, once | 35 to 130 ms | The index of tags was built afresh at 262,144 tags, and its queue was moved at each doubling | A larger index takes only the new tags, and the queue is in chunks |

Either could switch the relays off or move the lead, which made the backlog that we saw.

## The wait

At 20,000 trades a second with 150 members the median was 121 to 129 ms, against 87 at 4,000 and a limit of 77. These are single runs of 5 s on 32 quiet cores, each with the changes above it.

| change | p50 and p99, ms | a commit at the leader, ms | the leader's cores | kept? |
| --- | --- | --- | --- | --- |
| none | 129, 325 | 28 | 1.46 | |
| no rests for readers, and the first stall fixed | 108, 171 | 25 | 1.25 | yes |
| [each connection's own runtime watches its socket](sockets-that-follow-their-task.patch), and not the loop's | 107, 161 | 24 | 1.21 | no. It is within the noise |
| connections leave the loop once it is 10% busy, and not 50% | 108, 175 | 25 | 1.20 | no |
| entries 2.5 ms apart, and not 5 | 99, 150 | 23 | 1.40 | no. It doubles the syncs and the readers' wake-ups, and a write took 2 to 9 ms on machines |
| requests gather for 0.4 ms, and not 1 | 94, 167 | 23 | 1.50 | no |

The beat already keeps a reader's batches 5 ms apart, so a rest only made it sit out an entry, twice for each trade. Each p99 here has the second stall in it.
What is left above the limit is about 10 ms for each of the three commits: 2.5 for the beat, 1 for gathering, and the rest to pass an entry of 275 KB through two or three replicas and the benchmark's own relays.
With connections always on the loop the log collapsed, and sending three copies in place of the hop through the leader's neighbour gained nothing. Both were tried while the host held processors back.

We had suspected the gap that grows with the members' queues. Those were 3 to 6 ms, and it begins at 10. TLS reads 4 KiB in a system call, but those calls were under a tenth of the pool's samples, so we built no buffer for it.

## A site that comes back

Each of its two replicas must be sent the log faster than it grows, so at the target the leader would send some 280 MB/s in place of 110. On machines, its tunnel had been 71% busy at 115.

| option | | |
| --- | --- | --- |
| One replica after the other | argued | It halves the extra, and doubles the time |
| Both in step, with one relaying to the other | argued | It halves the extra too. But a replica that catches up often limps, and is then no relay |
| A window that shrinks as the link gets late | argued | On machines that lose time to their hosts it would stay below the log's own rate |
| **The leader sends the append without its entries to a follower that has them,** which fills them in and passes it on | built, for a heavy log | Raft and the returning replica see no difference. `consensus/referrals.rs` has the invariant |

In simulated time the leader then sends under three copies until the site is level, and 6.1 without. It sends directly whatever no follower still holds, and whenever nothing has been gained in 0.2 s. The simulator's logs are never heavy, so only the sequencer's own tests cover this.

## Where it stands

`wheel` at `416c8713` on 32 quiet cores, with files in memory and `--archive-ms 3000`. The first three rows ran in turn, for 6 or 7 s each. The first run of each was on a machine that had just been started.

| trades/s, members | p50 and p99 of each run, ms | the leader's cores | its loop, % |
| --- | --- | --- | --- |
| 20,000, 150 | **117, 250;** 104, 123; 103, 121 | 1.43, 1.20, 1.18 | 53, 48, 46 |
| 20,000, 1,000 | 107, 128; 107, 126; 106, 125 | 1.46, 1.41, 1.43 | 64, 61, 62 |
| 40,000, 500 | **241, 1,689;** 127, 153; 126, 147 | 2.10, 1.79, 1.78 | 87, 80, 77 |

So 40,000 held in two runs of three, and in one of two earlier ones. Every trade ended in all five. In both bad runs the leader sent nearer three copies than two, so some relays were off, and its backlog took 4 to 5 s.
**Its loop is not under half busy,** and has too little to spare at that rate. Its profile is flat, with 14% in copying, 12% in tags and 5% in hashing. By the medians, 1,000 members cost the leader 1.19 times what 150 do.

The first run of all still had one turn of 57 to 91 ms at every replica, when the larger index of tags is first touched. No later run had it, so that much is fresh memory after all.

With 1,000 members at 20,000 a second, the leader's site was lost for 8 s, twice. The p99 of the first two seconds was 787 to 938 ms, and then under 200. After the return it stayed under 230, but for one second of 316 and 331 ms
in which the members went home. The leader sent 121 MB/s over those runs.

With three members that took no backups and a budget of 1.5 GB, the archive had 314 to 813 MB in six samples over 61 s at 20,000 a second, and the p99 was 121 ms. [A long run](#forty-minutes) has only been made at a fifth of that rate.

## Many trades in one record: not built

The trial's gain came from what it left out. Real trades need a tag each, or twins could not lose to each other, and a timestamp, a place in each reader's window and a slot in the index. A profile of the loop with 10,000 trades a second gave these shares:

| what | share | would a record of many save it? |
| --- | --- | --- |
| page faults, while memory was still growing | 23% | no |
| tags | 21% | no. They are now a fifth of that |
| copying and hashing | 18% | some of the copying |
| first touches of submissions that another thread had decoded, the fair queue, and freeing | 17% | most |
| decoding and indexing the committed entry | 8% | little |
| quotas | 7% | most |
| readers' windows and resends | 6% | little |

So it would save about a quarter of that loop, and two fifths of what is left now. Packing only on the wire saves the fronts their decoding, but moves the leader's onto its loop.
The gain needs admission to work on submissions that are borrowed from one buffer, with one turn of the fair queue and one charge for the lot. The log's own format need not change: a record's header is 5% of its bytes.

## The archive's budget

A member that was down held half an hour of log, which is 100 GB at the target. With `retention.archive_bytes`, pruning waits for no backup once half is used, so that member holds only its own envelopes.
We left `MAX_KEPT_AT_ONCE` alone: it binds only while a member with a large share takes no backups, and then the kept envelopes fill the budget anyway. The backlog on the sequencers' disks does not count, since it is pruned as it is uploaded.
There is no default, since no rule can know a bucket's size. A budget that fills has been tested only in simulated time, with a megabyte.

## Forty minutes

`wheel --rate 4000 --members 100 --seconds 2400 --without-backups 3 --archive-bytes 2000000000` ran once at `6c8389d8`, with six sequencers in three sites and all files in memory.
It had four cores of an overloaded machine and used 2.3, so **this is a fifth of the target's rate.** The three members went on trading without backups, which holds more than if they were down.

| minutes | the archive, MB: least and most | of which is kept apart, at the end | each sequencer's disk, MB | the leader's memory, MB |
| --- | --- | --- | --- | --- |
| 1.5 to 10 | 685, 1,019 | 10 | 317 | 544 |
| 10 to 20 | 655, 1,003 | 23 | 317 | 554 |
| 20 to 30 | 688, 998 | 35 | 317 | 552 |
| 30 to 40 | 677, 998 | 48 | 317 | 531 |

**The archive stayed level, at about half of its budget at most,** while some 26 GB of log went through it. It grows to that half, and is then pruned to its last minute without waiting for the three.
All 9,612,000 trades became final, none was turned away, and the lead never moved. The only alarm was `PRUNING_HELD` after 15 minutes, which named the three. The waits were 115 ms at the median and 436 at the p99, with threads that waited three times as long as they ran.

What is kept apart grew by 1.2 MB a minute, and by an object for each member at each pruning.
