# A directory by the row

**The problem.** The directory was one row, and one value in memory. With a million instruments a node took a minute or two to start and up to 1.6 GB, each change stopped commits for 2 s
([bug 993](bugs/993-a-large-registry-stalled-trades.md)), and every sealing client fetched all of it once a minute.

**What was built.** Each name has two rows, by name and by number, behind a cache that all threads share. A small summary row has the counts, the suspensions and the calendar.
A client holds a first page and the names that it has met. [The manual](../docs/integrate/directory.md) describes the calls.

## The choices

| question | option | verdict |
| --- | --- | --- |
| A look-up can now fail. | Return the store's error from every look-up (argued). | Some eighty callers turn a failed look-up into `false` or into a vote of `Malformed`, and the sealing code knows no store. One that was missed would make twins differ. |
| | Latch the first error, and check it wherever something leaves the node (built). | Chosen. The checks are before a batch is staged, before a follow-up is sent, and before a call is answered. The price is that a failure under a client's call makes the node open its store again. A new thread that sends must check too. |
| What does a reader at an older offset see? | A snapshot of the store for each version of the directory (argued). | It would pin old files for as long as the directory does not change, and each version would begin with a cold cache. |
| | One source, read at its latest, and a count (built). | Chosen. Entries never change and numbers are dense, so a version is just the names below its count. Nothing is ever invalidated. |
| the cache | `quick_cache` (argued). | It evicts well, but a read takes a shard's lock, and three threads ask for the cash issuer in every trade. |
| | `papaya`, emptied at 131,072 rows (built). | Chosen, since a read writes to no shared line. The two were not timed against each other. |
| | Keep a small directory whole in memory (argued). | In one profile of the usual workload, look-ups took 3.4% of the participants' time, where the plain hash map had taken 1.7%. This would win that back, but the simulator's small directories would then never meet the cache. |
| numbers that all nodes share | The order of the log (built, from format 5 on). | It cannot serve for earlier names. A node that was admitted late had numbered all that it found at once, and no node had kept the order. |
| | The alphabet's order at the upgrade (built, for earlier names). | Every reader can work it out, a later newcomer too. A node's history goes on using its own numbers, through a table of the permutation, so no old row is rewritten. |
| a change that contradicts one entry | Pass over the whole change, as format 4 does. | A reader of some names could not tell whether a change counted without indexing all of them. |
| | Pass over that entry (built). | Chosen. It lets a governor scan for the names that its draft concerns. |
| a request for the whole registry | Refuse it, or cut it short (argued). | An old program would break, or would silently miss names. |
| | Answer it from another thread, and add pages and look-ups (built). | Chosen. Of our own commands, only `public-keys` still takes it in one answer. |

## What was measured

These are single runs of a quick build, with all nodes and clients on four cores of a machine whose load was 100 to 350. Nothing was timed on a quiet machine, or with 500 participants.
The first table is for three participants and a million instruments, while four clients paid each other.

| what | result |
| --- | --- |
| `init`, and the first start | 13.5 s and 10 s |
| a participant's memory after that start, and with 200,000 more names | 90 to 123 MiB, and 134 to 181 MiB |
| a restart, and a start on an empty disk | 0.21 s and 0.74 s |
| listing one instrument | 1.0 to 1.3 s, of which 0.42 s is the command's CPU. It took 2.1 s with those further names, and 0.4 s with only 100,000 instruments. |
| the longest gap in commits around one change | 29 to 60 ms in eleven changes, against 28 to 48 ms between them. The very first took 732 ms: see [bug 1220](bugs/1220-sequencers-write-the-whole-registry.md). |
| listing 100,000 with ISINs | 12 s, with a longest gap of 190 ms |
| adding 100,000 parties | 5 s, with a longest gap of 74 ms |

| `bench --participants 8 --rate 400 --seconds 15 --contracts 500000` | CPU a trade | p50 | p99 | a participant's peak memory |
| --- | --- | --- | --- | --- |
| `--parties 600 --instruments 2500` | 4.10 ms | 45 ms | 211 ms | 69 to 89 MiB |
| `--parties 100000 --instruments 1000000` | 4.56 ms | 309 ms | 2,107 ms | 185 to 266 MiB |

Every guarantee held in both. The wide run's waits are ten times as long, and I did not find out why. Look-ups by cold clients, merges left over from three minutes of setting up, and the driver's own work on the same cores are all candidates.
Longer queues also make larger batches, so the ratio of 1.11 in CPU may flatter it. [The full width](the-full-width.md) has the cause, and later figures.

## What went wrong on the way

- **An issuer's balances walked its instruments,** with a seek for each. That is a million seeks for a depository. They now skip through the holders' table, which also needs no index by issuer.
- **Public keys lost their numbers on the way through the command line,** so a saved file differed from the API's answer. An existing test found it half an hour after the change had gone in.
- **A client that began with an empty cache would have slowed the usual workload,** where 150 clients each meet 3,000 names. So the first fetch takes a page of 10,000.
- **The change redrew the simulator's runs,** and seed 57000000007 then waited for ever for missing legs. The simulated governors stopped watching if no node was held when the faults ended, and there
  a thief's request was decided half a second later. They now watch for one decision timeout more. The build before the change passed 1,500 seeds of that kind, so the case is rare.

## What is left

- A ledger of format 4 keeps its one row until `govern upgrade`. The upgrade then writes all rows in one batch, and so does a newcomer as it is admitted. Neither was timed at a million names.
- Sequencers keep every change in memory, and a mediator and a governor read them all at each start.
- `GetPublicKeys` and `GetReconciliation` still answer in one piece.
