# A default quota for ordinary members

The default quota is now 2 MiB a second with a burst of 16 GiB, a busy member names its own, and no burst is too small for its overdraft.

## The problem

One default had to suit the busiest member, so every member could write 793 GB a day to others' disks ([4540](bugs/4540-the-default-quota-lets-a-member-fill-others-disks.md)). The manual sizes the whole market for 210 GB, and warned of it.
It became urgent once every allegement was to keep a row, since only the quota bounds those.
At the other end, a burst too small for the 4 MiB that are kept for revocations was exceeded by them ([890](bugs/890-a-small-quota-is-exceeded-by-revocations.md)).

## The default

| option | a day's bound | verdict |
| --- | --- | --- |
| 8 MiB/s and 64 GiB, with a warning | 793 GB | A fault under default settings |
| 2 MiB/s and 16 GiB | 198 GB | Chosen. It carries 500 trades of 4 KB a second, and four million more in a burst |
| A bound that each receiver enforces for each sender | the receiver's choice | A new step of the protocol. Not built |

A study of the log had reckoned that even the old default stops a central counterparty at full load after 21 minutes. So busy members needed their own figures already.
The sizing page now has a rule, and `bench`, `replay` and `consortium` apply it to their trace. The rule's sizes are reckoned and rounded up, and not measured for each kind of trade.

**A wrong first guess** was that changing `Quota::default` would do. The roster stores nothing for a member on the default, while the sequencer stores the figure itself. The two would have disagreed on every old ledger,
and the next suspension of a member would have lowered its quota unseen. So an absent entry keeps its old meaning for ever (`Quota::UNNAMED`), and a new ledger names every member's quota.

## The upgrade

| option | verdict |
| --- | --- |
| Leave old ledgers alone | The fault stays wherever it matters |
| Lower silently | A member that uses 8 MiB a second is refused 45 minutes later |
| Always demand a flag | It breaks the documented `govern upgrade` on every trial ledger, for no gain there |
| Demand `--lower-quotas` once the whole log has passed 1 GiB | Chosen. Below that, all members together have not sent a sixteenth of one burst |

The upgrade's own change carries the new quotas, so governors see them in what they sign. A member that was deliberately given exactly the old figures cannot be told from the rest, and is lowered too. The refusal names it.

## The least burst

The study proposed to refuse bursts under 8 MiB. That figure came from a rule that kept room for the overdraft only "as far as that leaves as much again". With that rule deleted, the last 4 MiB are always the overdraft,
and the bound holds for every burst above 4 MiB. So only bursts up to 4 MiB are refused. The upgrade adds 4 MiB to such a burst, which leaves the member just the room that it had, and states it truly.
Tests that used small bursts add the same, so their workloads have not changed. The simulator's witness has lost its exception, and is stricter.

A smaller overdraft had been tried before, and starved revocations.

## What it cost

Nothing on a trade's path. It deleted the sliding rule, the witness's exception and one test of the excess, about 15 lines, and added about 200 for the upgrade and the driver.
