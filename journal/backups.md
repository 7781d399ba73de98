# Backups

> This decision has been replaced by [files that are the backup](files-that-are-the-backup.md).

The log is pruned up to a participant's backup, so the backup is the only other copy of its contracts. It has to be cheap
at a node with 30 million contracts and 4,000 trades a second, survive any crash, be shared by two replicas, and not grow
with age. The design is in `5cb8649`, and recovery in `a05063a`.

## RocksDB's files, or our own change sets

I chose change sets by argument, and measured afterwards.

| option | for | against |
| --- | --- | --- |
| upload RocksDB's new table files | nothing is added to a write; they are compressed; a restore is a download | each backup forces a flush, so 150 nodes make tiny files every 10 s; the simulator's store has no files, so the code that guards the only other copy would never be simulated; compaction decides what is uploaded |
| back up the node's input, and replay it | by far the smallest: an issue of 100,000 contracts is one envelope | a restore repeats all the cryptography, and it needs full copies anyway. It is what the archive already is |
| change sets held in memory | no second write | any crash loses them, and so costs a full copy |
| **change sets in a journal, inside each write** | exact after any crash; works on any store | every change is written twice |

`crates/backup/examples/cost.rs` issues 30 million contracts, and then makes 1.2 million trades (five minutes of the peak)
with a backup for every 40,000. Its rows imitate an issuer's. All figures are from one machine whose 32 cores were
oversubscribed by other work (load 35 to 75), with a local directory, so times are rough. Two runs:

| | without backups | with |
| --- | --- | --- |
| issue: time in writes | 6.7 s, 6.7 s | 8.7 s, 11.4 s |
| issue: time in backups, and uploaded | | 10 s, 458 MiB |
| trades: median write | 26 µs, 29 µs | 34 µs, 36 µs |
| trades: time in backups, and uploaded | | 26 s, 28 s; 1,917 MiB |
| trades: new table files, seen at each backup | 684 MiB, 833 MiB | 1,748 MiB, 1,888 MiB |
| peak memory | 239 MiB | 276 MiB |
| at the end: store, and objects | 560 to 602 MiB | 626 to 762 MiB, and 916 MiB |
| restore | | 33 s, 29 s |

**I had expected table files to be several times the larger upload, because of compaction. Here they were less than
half.** They are compressed, and our chain pays for a fresh copy whenever it doubles. The count leaves out forced flushes,
and the run is too short for deep compactions, but on bytes and on restore time RocksDB's files win. I kept change sets
for the simulator, which ran them within the hour (`c16fe3c`), and because they cost little where it matters. In `bench
--scale 0.05 --hot 0 --seconds 30`, side by side with a build that records nothing, on three seeds:

| | without | with |
| --- | --- | --- |
| CPU per trade, all nodes | 11.2, 12.2, 11.8 ms | 11.4, 13.1, 12.6 ms |
| median wait | 46.8, 19.2, 32.2 ms | 46.5, 19.8, 33.8 ms |
| largest participant | 229, 218, 210 MiB | 238, 257, 321 MiB |

That is 2 to 7% of CPU. If the commit gets ten times cheaper, this choice should be looked at again. Not measured: a real
node at full scale, the p99, or S3 over a network.

**What did not help.** The journal more than doubled the table files. I guessed that entries were being flushed before the
next backup trimmed them, and tried uploading as soon as a piece was full. Table files fell from 1,888 to 1,475 MiB, but
the whole run's CPU only from 237 s to 230 s, so I took it out. The comparison without backups also flatters: that run is
over sooner, so RocksDB compacts in fewer, larger steps. Not tried: a column family for the journal, and merging a piece's
changes, which would drop the requests that are written and deleted within it.

Values are not compressed. A counterparty chooses memos, and might see the sizes of objects.

## One kind of object

A full copy from a snapshot would pin the store for minutes, and begin again after every failure. Instead a piece takes
the journal first, and fills up with the next stretch of a scan. The scan sees different moments, but every write since
the chain began is in the chain too, so the piece that ends the scan and empties the journal is exact. Full and
incremental backups are then the same loop, with one piece in memory, and a copy carries on after a crash.

## Old disks and twins

My first plan was one chain for both replicas, since equal offsets mean equal states. But they cut the log into different
writes, and so does one node after a crash. Laying one's changes over the other's state is right only while a write names
every row that it touched, even one that it created and deleted, and the first optimisation would break that silently. So
the chain's tip is a row of the store, trimmed together with the journal. An old disk holds an old tip and exactly the
journal after it, and the chain just branches. Each replica has its own folder, deletes nowhere else, and may restore from
either. The price is twice the space, and a replica number that must differ.

Reading the rule for deletion again showed a hole: an old disk could return to a chain that had been given up as damaged,
overtake the sound one, and delete it. Now no backup is deleted until its replacement has been read back.

## When the object store is away

A participant refuses nothing. Its own clients are only a part of what it must store, so refusing them would bound
nothing, and the log keeps all that no backup covers. It drops its journal at 1 GiB, and the sequencer refuses work when
its own backlog is full. A missing directory counts as away, not as empty.

## What the tests found

Six bugs were planted, one at a time. Deleting before reaching as far as the old chain, and deleting before the copy is
complete, were caught by the seeded test of crashes and old disks; deleting a twin's objects, by that and the twins' test;
an unauthenticated offset and a chain that is never replaced, each by its own test. Skipping the read-back was **not**
caught: in the test written for it, the routine check met the damage first. It now restarts the node so that it cannot.

On real processes the backups passed first time, but a mediator died for good with `LOG_PRUNED`: nothing holds pruning back
for it. With the default settings, a minute cut off under load would have done the same. Fixed in `e5a45fe`.

A full disk is imitated with a limit on file size, which needs no privileges. Creating and deleting files still works under
it, so a disk that is out of inodes is untested. So is `track_and_verify_wals`, which I turned on so that a power loss
cannot leave a hole between two of RocksDB's write-ahead files.
