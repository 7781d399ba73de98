# The promises with fronts and the bookkeeper

A checker that wrote none of the nodes' code, and is a model, recorded what clients sent and got back while nodes failed under load.
**No answer was wrong, and nothing that was confirmed was lost, split or spent twice. One rule on progress failed: rings stayed open.**

All runs were of an optimised build of `a7b686e2`. **That is not the last code.** Young trades were taken out afterwards (`8f93ee6c`), as was the paged review (`9cfd44d8`),
8200 and 8202 were fixed, and a replica's first frame got its old bound back. The check was not repeated, so "Last checked" in [the promises](../../checks/promises/PROMISES.md) stays as it was.

Two or three ledgers shared twelve cores of a machine whose load was about 200 on 32. So most trades were refused for overload, few committed, and the runs say nothing about speed.

## From the outside

This is the kind of load and checker that [the last review](review-promises-under-format-7.md) used, over JSON, but without the rules that it added for format 7. It is not kept here.
It has 21 rules, and gained two for sub-accounts: their trades are whole and their reads add up, and no trade debits one after its freeze, even when an old opening comes again.
New accounts were used at either twin as soon as they were opened. That did not meet 8200, which this build has.

| seed | sequencers | calls | commits | faults | result |
| --- | --- | --- | --- | --- | --- |
| 51 | 6, in three sites 10 ms apart | 19,814 | 701 | 7, and a wipe of all members | 22 rules held. **Five rings stayed open** |
| 52 | 4, in one site | 13,896 | 898 | 8, and a wipe of all members | All 23 held, after one was mended (see below) |
| 53 | 6, in three sites 10 ms apart | 24,276 | 640 | 5: three of sequencers, a whole site, and an old disk | Ended early. The 8 rules that need no final listing held |

With seeds 51 and 52, each rule caught a forgery of the record. Seed 53 was stopped because the load kept repeating a calendar that was rightly refused.

## By the benchmark's own checker

Each is `harbourline bench --participants 12 --contracts 30000 --instruments 100 --replicas 2 --twins 6`, over gRPC exchanges. All but 65 have `--sequencers 6 --sites 3`,
and all but 63 have `--counterparty --counterparty-cash --settle-within-ms 3000`. **Each reported no violation and no unknown outcome.**

| `--seed` | further options | trades | committed | faults |
| --- | --- | --- | --- | --- |
| 61 | `--rate 600 --seconds 40 --random-faults` | 23,952 | 3,441 | 9 |
| 62 | `--rate 400 --seconds 30 --offers` | 12,074 | 2,004 | The leader's site killed, a site cut off, the leader's site paused |
| 63 | `--rate 500 --seconds 30 --random-faults --audit` | 15,168 | 7,653 | 7. No canary leaked to files, memory, traffic, objects or errors |
| 64 | `--rate 1000 --seconds 30 --burst 6000:12000/s:8000 --random-faults` | 126,044 | 1,203 | 7 |
| 65 | `--sequencers 4 --rate 5000 --seconds 25` | 124,878 | 1,495 | The counterparty's twins killed and wiped in turn, the leader and a mediator killed |

Seeds 64 and 65 show the known collapse of goodput beyond capacity (990).

## Which new paths were taken

- **The bookkeeper.** Its thread, which starts only when it has work, was seen at all nine replicas with seeds 51 and 52, and at 11 to 20 nodes of each benchmark.
  No read went behind its offset, where builds from before the fix of [7403](../bugs/7403-a-read-got-an-earlier-offset-than-it-asked-for.md) did so in busy runs.
- **Fronts.** With seed 51, members mostly had three connections to sequencers, against two in a build without fronts. The benchmarks have the same layout, but their connections were not counted.
- Young trades, the table of calls and the one mediator that sends follow from the workloads, and were not counted. The log's beat grows with the rate, which stayed low.

## What broke

With seed 51, five complete rings were open when the final listings were read, 40 s after funding had ended and about four minutes after the last fault (I52).
Two of them settled 27 and 70 s later. Three had not when the record ended, after 78 s. Their statuses were true. One other ring had settled in those four minutes.

The cause is not known. The check's relay, one Python process for all links, waited for a processor five times as long as it ran. With no fault on, members lost their sequencer every few
seconds, once for 30 s, and plain issues timed out. That may be all, but it does not rule out [7402](../bugs/7402-a-rings-batches-never-reached-the-log.md), or members that find a front too slowly over a bad link. A quiet run of three sites with rings would tell.

## Where the checker was wrong

Nobody else has read these two changes.

| it demanded | but |
| --- | --- |
| that an account stays frozen until its opening is called, by the machine's clock | the ledger's time was over 30 ms behind, and one debit of seed 52 came after the opening's offset. The rule now goes by that offset, with no slack |
| that a retried hold takes one revision | without a `change_id` each call is a change. The load now gives one. This was met in a trial on an earlier build |

## Not covered

The last code, `checks/promises` itself, the scenarios, separate machines, and any ledger that commits more than a few hundred trades a second. `resume-log`, the upgrade, pruned history,
closing accounts, offers between sub-accounts, dates given as days, the libraries, the gateway, the feed, the console, hostile members and losses of power.
