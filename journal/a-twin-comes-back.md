# A twin comes back

**Decision:** a store that is being restored is read as fast as a whole one wherever its tables are back, a scout keeps the rescan from the object store, and backups store several tables at once.

## The problem, and how we knew

In [nine minutes on machines](ten-minutes-and-a-lost-site.md) at 6,000 trades a second, one twin of the counterparty lost power for 96 s, and the other then lost its disk. These figures are from their logs and each second's probe.

| | the twin that had lost power | the wiped twin |
| --- | --- | --- |
| behind at its start | 97 s | 45 s, since its newest backup was that old, with one due every 10 s |
| seconds of log read in a second | 2 to 4, once the sequencers of its own site were back | **1.1 for the first 45 s,** and 3 to 4 once its store was whole |
| its deciding thread | up to 87% busy | 42% at first, and later 85%, with no bookkeeper |
| said `ready` while behind by | 29 s | 44 s |

The wiped twin hardly slowed the other: the median stayed between 150 and 300 ms, but for two seconds with refusals whose cause we did not find. But it gained only 7 s in its first 45, so at 7,000 a second it would have gained nothing until its whole store was back.

**The limit.** A replay sends nothing, so it should be as fast as the deciding thread allows, whatever tables are absent. The recent ones are fetched first, and a trade reads few others.

## What a partial store lacked

| cause | change |
| --- | --- |
| Each look at a table asked a set of the absent ones, under one lock that a dozen threads shared | A flag for each table |
| No run had [resident filters](../crates/store/src/lsm/resident.rs) until the last table of all was back, not even the runs written since | A filter needs only its own tables |
| No bookkeeper, since only one thread could wait for the backup ([8901](bugs/8901-the-decider-gave-up-on-a-slow-backup.md)) | All that work for the core wait |
| The tables of instructions' legs came with the small ones, which every vote reads | They come just after those |

These causes are from reading the code against the probe. **What each gains has not been measured.** On one machine a store is whole within a second or two, so only separate machines show it.

## Old backups

A backup stored one table, read it back, and rested, before it began the next. That moved about 15 MB/s, which is what the twin wrote, merges included. So a backup with a large merge in it took most of a minute, and at a higher rate backups would have fallen ever further behind.
It now stores six at once. One thread encrypts and checks them, which by the probe allows over 100 MB/s. Format 4 keeps to one, as it needs a spare's name for each.

## Open instructions

This is [5002](bugs/5002-a-wiped-node-stalled-over-its-open-instructions.md). The options were argued, and only the last was built.

| option | verdict |
| --- | --- |
| No rescan until the store is whole | An instruction that was about to be sent would wait for all of it, which can take hours |
| Fetch all open instructions before serving | A restore would again take longer with a larger book |
| Give the rescan's looks to helpers | A look that is out for long counts as overload, and is taken again on the core's thread after a second |
| **A scout reads the page that the rescan wants next** | The scheduler only waits for a key. The scout is never more than a page ahead, so the cache still has what it read |

The scout reads one row after another, so it takes little of the link from the core's own reads. With a store 40 ms away and ids in no order, that is only some tens of instructions a second, until their tables have come.

The scheduler has since moved to the helpers. The scout still keeps the rescan's looks from holding up the attempts of new trades there.

## What is left

- **None of these changes has been timed.** The script of 5002 [was run only later](reviews/review-the-upgrade-and-every-script.md#large-books). Unit tests show that the rescan stays behind the scout, that a partial store has filters, and that a step stores several tables.
- `checks/twins/run` times a wiped twin, one that is cut off for 25 s, and the loss of the first twin's site. **It has not been run yet,** so whether a twin takes over within 2 s on one machine is not known. On machines, before these changes, the second of the loss had a p99 of 2.5 s, and the two after the next had refusals.
- A node that starts under a load at which it stays a second behind is never ready, although it votes and answers. While it is being restored, its readiness follows its lag.
- A restore fetches four parts, installs them, and only then asks for the next. That gave about 45 MB/s.
