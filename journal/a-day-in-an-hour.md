# A day in an hour

**Two attempts at 72 million trades on separate machines both fell short. The first showed that pruning rewrote every id, which is fixed. The second settled 61 million, and showed three faults of age that are still open.**

Both used `bench --seed 7 --replicas 2 --drivers 3 --gzip-outcomes --cluster …`, with `history_seconds = 120` so that 24 GB disks would do, and the default retention of the log. Each figure is from one run.
In both, a sequencer lost power, a sequencer and an object server were cut off, a mediator and a replica of the cash issuer were paused, a machine of participants was killed, and disks were wiped.

## The first, at `25e018a`

It offered 12,400 trades a second (`--rate 12400 --seconds 6000`) on 24 machines with 104 cores. We stopped it after 30 million, so it has no verdict.

| what it showed | what came of it |
| --- | --- |
| Each replica of the cash issuer had 6.5 GB of backups for a store of 2 GB, and they grew three times as fast. Pruning merged the whole store every few minutes, ids included | [Pruning now drops whole files](what-a-trade-leaves.md#pruning) |
| A wiped replica of the cash issuer was ready in 5.9 s early on, and in 25 s after 26 million trades. The busiest member took 5.7 s and later 11 | [A restore now fetches in parallel](what-a-trade-leaves.md#the-replay-after-a-restore) |
| Sequencers were called slow 13 times in 26 minutes, mostly without a fault | [The margin now grows with the load](machines-that-limp.md#a-leader-that-is-busy-and-a-link-that-fills). In the first 55 minutes of the second run, the lead moved for the two losses of power, and once without a fault |

## The second, at `2f98ea1`

It offered 19,000 a second (`--rate 19000 --seconds 3900`) on 32 machines with 168 cores. From its 21st minute, the two nodes that we wiped came back as `87947ea`. By the mediator's count it settled 61.2 million trades.
We did not wait for the driver to judge that record, so this run has no verdict either.

| | minutes 0 to 10 | minutes 45 to 55 |
| --- | --- | --- |
| commits a second | 18,600 | 16,200 |
| CPU for each commit, ms, without the archive's server | 1.32 | 1.72, which includes turning work away |
| memory of all those nodes, GiB | 20.6 | 23.6, and 23.2 in minutes 22 to 32 |
| memory of the cash issuer's node, MiB | 199 | 218 |

| wiped | after | ready in |
| --- | --- | --- |
| a replica of the cash issuer | 0.5 million trades | 7.1 s |
| the busiest member | 2 million | 4.3 s |
| a replica of the cash issuer | 24 million | **32 s**: 2 s to restore, and 30 s to replay 17 s of a log at nearly five times the peak |
| the busiest member; a replica of the cash issuer | 59 million, while the ledger was halted | 4.7 s; 5.8 s |

So the restore itself stays short, and the replay is what takes the time. Nobody has wiped a node of that age at the peak's own rate.

### What is still open

1. **The cash issuer's core gets slower with age.** Its one thread became the ledger's ceiling, and work was turned away at the top of each swing. In minute 48 a third of that thread's time in our own code was in the store:
   11% in `Cache::get`, 7% in probing filters, and 8% in searching indexes. We take that to be lookups of new ids, which ask every run, and have not proved it.
2. **The archive's pruning fell behind.** From about minute 28 the archive grew by some 450 MB a minute, until it held six minutes of log and not one. No member's backup was more than 20 s behind when it filled its server's disk. We have not found the cause.
   Once there was room, it deleted 70 segments a second, ten times what it had to.
3. **An archive whose disk is full cannot be pruned**, because pruning writes its marker before it deletes anything. So the ledger turned all new work away, said why, and stayed so for six minutes, until we moved other files off that disk. It then went on by itself.

## Wrong guesses

- **That a higher rate would only shorten the run.** A minute at 24,000 a second had committed every fundable trade on a new ledger, so 19,000 looked safe. It left no room for the first fault above, and it made every replay five times as long as the peak's.
- **That the cash issuer's backups would fill their server again.** We watched that disk, which stayed level at about 13 GB, and not the archive's.
- **That the tests covered the object server.** A change to large puts left out their tag, so that every large backup through an object server failed. No test stored two large objects there. The first run on separate machines after it found that within seconds.
