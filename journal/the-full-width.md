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
