# The full width

**The problem.** The target has 500 participants, 100,000 parties, a million instruments and 100 million contracts, and nobody had run that. With eight participants a wide market had
[waited ten times as long](a-directory-by-the-row.md) as a narrow one, for no known reason. Listing one instrument took up to 2 s.

## What a trade costs

With 20 participants and 500 trades a second on four busy cores, participants took 4.48 ms a trade in the wide market and 2.24 in the narrow one. I expected the directory's look-ups. In the profile they were about 1%.

A third of the nodes' time was the driver's own checking. It draws a read every 25 ms, and one in six or so is a central bank's whole register, which had grown from 600 balances to 100,000.
Half of such a read was the search within a block of rows, which put each key together and called `memcmp` on it.

| change | why |
| --- | --- |
| A seek skips rows by their shared lengths, and compares only the bytes that can differ. | Every cold row pays for that search. Restart points would allow a binary search, but change the format. |
| The driver repeats a listing of over 5,000 balances only after 100 µs for each, and reads pages of its contracts meanwhile. | **This changes the measurement.** No listing of the usual market is that long, so its figures stay comparable. A bank that does read such a register seven times a second pays for it. |

The two were not timed apart.

## Listing one instrument

With a million instruments that all have ISINs, on four busy cores, the slowest of five listings took 2.6 s. A governor reads the whole directory, which is 45 MB.

| step | seconds |
| --- | --- |
| It decoded each change twice, once just to try the key. That is mended, ISINs are checked by a table, and [the archive takes only the last piece](bugs/1220-sequencers-write-the-whole-registry.md). | 1.0 to 1.3 |
| Its scans hash a name without copying it. This gained nothing, since they waited for memory. | 1.2 to 1.3 |
| It keeps each change encoded beside the hashes of its names, and decodes only those that a draft concerns. | 0.54 |

A cache of the directory in the governor's folder would be faster still, but would be one more thing that can be stale after a resumption.
A file that repeats names from all over the directory still decodes most of it for each 2,500 rows.

## Memory

A quiet sequencer held 288 MiB, and a participant that had served whole registries 164. The allocator gives freed pages back only when their thread next allocates.
With its background threads, and the same binary, those were 183 and 99 MiB. CPU a trade was 4.1 ms with them and 4.5 without, in one noisy pair of runs.

## On a quiet machine of 32 cores

These are single runs of a quick build, with `bench --contracts 100000000 --seconds 20`. Narrow is `--parties 600`, and wide is `--parties 100000 --instruments 1000000`. Every guarantee held in each run that ended.

| participants | rate | narrow: CPU a trade, p99 | wide: CPU a trade, p99 |
| --- | --- | --- | --- |
| 500 | 3,000 | 4.12 ms, 317 ms | 4.81 ms, 60 ms |
| 100 | 10,000 | 1.47 ms, 850 ms | no figure, as I had allowed the whole run only 140 s |
| 500 | 10,000 | 2.68 ms, infinite, with a goodput of 982/s | 2.91 ms, infinite, with a goodput of 564/s |

The first two rows are of `3befaf9c`, while the host held processors back for 490 and 860 processor-seconds. That is probably why the narrow runs waited so long, and it makes the ratio of 1.17 uncertain.

**The p99 at 10,000 a second is missed.** The last row is from before the sequencers' intake was mended, and was not repeated. Nodes and driver took all 32 cores even in the narrow market, so width is not what limits it there.
With 500 participants on eight busy cores, much of the time went to reconnections' handshakes ([988](bugs/988-a-storm-of-reconnections.md)), and some to each pair's first key agreement. The full machine was not profiled.

Setting up the full width takes about 200 s, 60 GB of memory and 52 GB of disk. The first attempt needed no change to the generator or the set-up.

| `checks/width/run`, with four participants | quiet machine | four busy cores |
| --- | --- | --- |
| listing one instrument, the slowest of five, and the longest gap in commits | 0.53 s, 17 ms | 0.54 s, 36 ms |
| listing 100,000 | 3.3 s, 36 ms | 5.3 s, 97 ms |
| adding 100,000 parties | 1.7 s, 27 ms | 2.6 s, 56 ms |
| the gap while one node serves four whole registries | **103 ms** | **134 ms**, from 546 |
| consent and import of 250,000 positions | 24 s, 58 MiB | 61 s, 62 MiB |
| the same of a million | 72 s, 129 MiB | 114 to 186 s, 134 MiB |
| the largest quiet participant and sequencer after that | 194 and 191 MiB | 166 and 221 MiB |
| a participant restarts | 0.2 s | 0.1 to 0.8 s |
| a wiped participant is back, before the import | not run | 0.7 to 5.6 s |
| a sequencer restarts, or is back from a wipe | not run | 0.9 to 1.6 s |
| owners' nodes have compared their first and last holders' positions, of 1.25 million | not run | 464 s, from 772 |

Earlier builds on the busy cores had gaps of up to 261 ms while listing. In one run with the cluster's files in memory the longest was 69 ms, so the shared disk is the likely cause.

## What is left

- Reconciliation reads and hashes several index blocks again for each account, since its scans fill no cache. It keeps up with its hourly round, so that was left.
- A replica that still wrote format 4 could delete full pieces of a large registry. That was found [by reading](reviews/review-where-the-last-changes-meet.md), and `67232eec` mends it, with no test of its own.
