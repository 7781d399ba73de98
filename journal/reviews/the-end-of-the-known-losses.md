# Checking the end of the known losses

The work on [the family of recovery bugs](../a-cold-start-is-one-election.md) had five conditions. A model that had written none of those rules, nor the manual, checked each on a `quick` build of `6c8389d8`.
**Nothing was lost, and no answer was wrong.** One script was not seen to hold with six sequencers, and some costs have never been timed alone. The machine was five times overloaded throughout, so its times mean little.

| condition | verdict |
| --- | --- |
| No known issue loses data, or answers wrongly after a resumed log | It holds, by the list. Those of the log that are left, 981 and 9803, are waits. The limits have [their second reading](review-the-proofs-of-the-limits.md) |
| The scripts hold three times running, with four and six sequencers | It holds, but for 985 and 4048 with six |
| 100 ordinary losses of power need no operator | It holds |
| The manual has been followed through a lost site and a resumed log | It holds. Three sentences were mended |
| Each rule's cost is recorded | Three rules were timed alone, and the rest only together |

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
| 4048 | 3 of 3 | It moves three of four, and was not adapted |
| 985 | 3 of 3, once it had the processors | **Not seen** |

No run found a promise broken. These could not set up:

- 942 and 4497, in three runs of twelve. The offset that `resume-log` named had risen by 50 to 160 ms between the question and the order, presumably as members connected and proved more. The command gave nothing up, and named the new offset.
  The scripts now give that one (`b9d41602`), and the manual says to.
- 3735, once. The store's folder existed again when the script moved it back. We take it that a write was under way as it was moved.
- 985, in seven runs with about one core, which made a third to half of the log that it demands. Payments went on in each. With four cores it made 2,020 MB. There was no time for that with six sequencers.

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
| Freezing, the ticket, and a mediator's position | Not timed alone | The same |
| All of format 7's fixes | [1 ms and 2%](../format-7-against-format-6.md) at the peak. Through one counterparty, a fifth more wait and 4% | |
