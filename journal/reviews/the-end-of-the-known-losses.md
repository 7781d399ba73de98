# Checking the end of the known losses

The work on [the family of recovery bugs](../a-cold-start-is-one-election.md) had five conditions. A model that had written none of those rules, nor the manual, checked each on a `quick` build of `6c8389d8`.
**Nothing was lost, and no answer was wrong.** The machine was five times overloaded throughout, so its times mean little. Another model then ran 985 and 4048 with six sequencers, and profiled the rules whose cost was missing.

| condition | verdict |
| --- | --- |
| No known issue loses data, or answers wrongly after a resumed log | It holds, by the list. Those of the log that are left, 981 and 9803, are waits. The limits have [their second reading](review-the-proofs-of-the-limits.md) |
| The scripts hold three times running, with four and six sequencers | It holds |
| 100 ordinary losses of power need no operator | It holds |
| The manual has been followed through a lost site and a resumed log | It holds. Three sentences were mended |
| Each rule's cost is recorded | Three rules were timed alone, and three have only [a share of a profile](#freezing-the-ticket-and-a-mediators-position) |

## A note that cannot be read

[The outside check](review-promises-with-events-and-the-scheduler-on-helpers.md#the-outside-check) had seen the log go on while a note was throttled. **The store cannot vouch without a note that counts.**
Each replica keeps two, and writes the next only if its log has all that the last one named. So only its latest is read, and the check had hidden the one before. The manual had said "all", and now says which.

## The scripts

`SEQUENCERS=6 REPEATS=3 checks/breaches/run BINARY ...` now works for the scripts of recovery too. 3735 and 4467 have three sequencers of their own, and were run as copies with the count changed.

| scripts | four | six |
| --- | --- | --- |
| 2001, 4223, 4467, 4473, 4487, 4494, 4496, 4500, 5086, 5100, 980 to 984, 987 | 3 of 3 | 3 of 3 |
| 942, 4497 | 3 of 3, once mended | the same |
| 3735 | 3 of 3 | 2 of 3, and then 3 of 3 |
| 4048 | 3 of 3 | 3 of 3 at `cc84e3ab`, as a copy that moves five of six |
| 985 | 3 of 3, once it had the processors | 2 of 3, and then 3 of 3, at `84b9a34d` |

No run found a promise broken. These could not set up:

- 942 and 4497, in three runs of twelve. The offset that `resume-log` named had risen by 50 to 160 ms between the question and the order, presumably as members connected and proved more. The command gave nothing up, and named the new offset.
  The scripts now give that one (`b9d41602`), and the manual says to.
- 3735, once. The store's folder existed again when the script moved it back. We take it that a write was under way as it was moved.
- 985, in seven runs with about one core, which made a third to half of the log that it demands. Payments went on in each. With four cores it made 2,020 MB.
  With six sequencers and their disks in memory, it needs 1,700 MB too. On four shared cores it made 911 with the first build, and 2,009, 1,805 and 1,533 with a release build. On eight it made 1,938, 1,762 and 2,021.

4441, 1381, 1190 and 1192 have no scripts. Their tests are in `sequencer/src/tests/put_back.rs`, and passed.

## Loss of power

`ORDINARY=25 checks/breaches/run BINARY 009` is the driver that [the first 100](following-recovery-under-format-7.md#loss-of-power) did not keep. Every node and the store lose power under eight paying clients, with a random part of what was not synced.
One to three of a bank, a twin and a mediator stay down until a payment commits. In 29 tries the power failed again during the start.

| `SEED` | `SEQUENCERS` | object store | commits told | seconds until a commit: median, worst |
| --- | --- | --- | --- | --- |
| 98001 | 4 | a server | 1,116 | 5.8, 10.9 |
| 98002 | 6 | a folder | 826 | 5.9, 10.1 |
| 98003 | 4 | a folder | 1,442 | 3.1, 4.2 |
| 98004 | 6 | a server | 1,239 | 3.9, 5.5 |

None needed an operator. Every outcome was then looked up at each replica, and the balances were added up.

## The manual

Six sequencers ran in three sites, from bundles under `run`, with twins for all four participants. Everything was done by command line.

- **The leader's site was killed.** A payment committed at once, and another while one more sequencer restarted. The site came back with one machine on an empty disk, and all was well within 15 s.
- **Four sequencers' disks were lost while the third site was down,** twice on that ledger. The log went on from the archive. The second time it lost a payment, an owner's and an issuer's freeze, an opening and a revocation.
  `lost-account-changes.csv` had those three changes of accounts. A call without the ticket got `LOG_RESUMED`, and a debit before `accounts reopen` aborted. `status` showed `ACCOUNTS_FROZEN` until all four members had run that.
  The freezes that were made again held, and the mandate whose revocation was lost stayed frozen. An instruction that was held from before both resumptions settled only once it was given again and released.
- **In the first, no node listed the lost freeze,** since the bank's node had been killed with the sequencers, before its store had that. Members must go by their own records, as accounts.md says, and recovery.md now says so too.

The gateway, the feed, the console, events, a bucket and several governors were not tried.

## What each rule costs

| rule | the main job | a failover |
| --- | --- | --- |
| A cold start is one election, and nothing rests on its entry | One comparison in a turn. Not timed alone | [Up to 7 ms more](../a-cold-start-is-one-election.md#what-it-costs) until the next commit, and 0.11 s for the dead leader's last |
| A node writes its position before it tells | [1.7 ms at the median, and 3% of the CPU](../syncing-before-telling.md) | It has no part in one |
| A stranded node rewinds | [9% more disk](../rewinding-a-stranded-node.md#what-it-costs), and no time | The same |
| Freezing | 0.02% of the CPU at most, and 0.9 to 1.5% once the log has been resumed | None seen |
| The ticket | 0.02% at most, and then 0.4 to 0.5% and about 20 bytes of log for a trade | None seen |
| A mediator's position | One write of about 200 bytes and one sync a second, off its loop | It has no part in one. A start takes one more connection |
| All of format 7's fixes | [1 ms and 2%](../format-7-against-format-6.md) at the peak. Through one counterparty, a fifth more wait and 4% | |

### Freezing, the ticket, and a mediator's position

A release build of `84b9a34d` ran `bench --cluster --scale 0.1 --contracts 100000 --seconds 40 --seed 9801` on four shared cores, with four sequencers and all disks in memory.
The counterparty's runs add `--counterparty --counterparty-cash --settle-within-ms 3000`. A resumed ledger had gone back to old disks before the trace began, and every member had reopened its accounts. Every guarantee held.
`perf` sampled all nodes for 22 s. A sample counts for a rule if one of the rule's functions is on its stack.

| | the mix | the mix, resumed | the counterparty | the counterparty, resumed |
| --- | --- | --- | --- | --- |
| samples of all nodes | 17,201 | 19,770 | 19,772 | 18,814 |
| of which the participants' | 8,183 | 9,235 | 8,852 | 8,698 |
| frozen consent (`freeze.rs`) | 1 | 125 | 4 | 6 |
| frozen accounts (`accounts.rs`) | 0 | 172 | 0 | 168 |
| the ticket: parsed, checked, and hashed with a root | 2 | 105 | 4 | 71 |
| the mediators' position | 0 | 0 | 0 | 0 |
| bytes sequenced for a trade | 2,587 | 2,609 | 2,570 | 2,590 |
| CPU for a trade, ms | 4.09 | 4.74 | 4.90 | 4.84 |

**A ledger that has been resumed goes on paying,** 3 to 4% of its participants' CPU. Each debit then reads whether its account has been reopened, and each use of a mandate whether that was given again.

In each run, `strace` followed a mediator for 10 s. Its position took 10 writes, 10 syncs and 11 to 23 calls of `futex` on a thread of its own, among 8,400 to 14,000 calls. A participant made 194 to 206 syncs, resumed or not.
By a reading, freezing and the ticket make no system call but for the store's reads.

**A failover.** By a reading, no election, takeover by a twin or change of the primary mediator runs more of these rules than a trade does. A mediator shows its position only when it starts, or starts afresh.
Two small ledgers took turns to lose their leader under four paying clients, which each pause 50 ms. One of them also restarted a mediator, in turn with and without its file.

| ms, of ten tries each | median | range |
| --- | --- | --- |
| the longest gap between commits, never resumed | 148 | 119 to 220 |
| the same, resumed | 142 | 110 to 187 |
| a mediator's start until it is ready, without a position | 65 | 25 to 98 |
| the same, with one | 66 | 32 to 93 |

**The method's limits.** No build without these rules was timed, and each profile is one run on a machine at a load of over 100. So the row of CPU for a trade is noise, and the waits are left out.
A profile misses what was inlined, such as the test of whether there is a ticket, and stacks were cut at 4 KB. At 400 trades a second the nodes' fixed costs are large, so the shares would be greater at the target.
A sync in memory costs nothing, and on a disk that others share it can delay theirs. A resumed ledger with a large book or a store beyond its cache was not tried.
