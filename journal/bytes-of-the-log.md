# The bytes that the log writes

**The three sequencers and their archive wrote 17.1 KB a trade, and now write 13.4. The aim was 11, and is missed.** The way to 11 that we tried
[loses the ledger](what-the-archive-must-keep.md) when the sequencers' disks are lost.

## Where the bytes went

`bench --seconds 20 --replicas 2 --seed 1`, three runs of each build, timed alternately on an otherwise idle 32-core machine. The archive is a
directory on the same disk, so its bytes are the leader's less a follower's.

| a trade | at `8c3f3a8` | at `fdda60c` |
| --- | --- | --- |
| bytes sequenced | 3,488; 3,496; 3,493 | 3,231; 3,229; 3,230 |
| written by a follower | 4,330; 4,428; 4,403 | 3,413; 3,397; 3,392 |
| written to the archive | 3,897; 3,866; 3,872 | 3,182; 3,197; 3,203 |
| **written by sequencers in all** | **16,877; 17,144; 17,081** | **13,421; 13,388; 13,378** |
| written by participants, which this did not change | 12,457; 12,429; 12,786 | 12,941; 12,880; 13,187 |
| p50, ms | 16.6; 13.4; 14.6 | 12.0; 13.2; 12.3 |
| p99, ms | 43.0; 29.2; 31.9 | 25.2; 29.2; 26.2 |
| CPU, ms | 3.53; 3.24; 3.42 | 3.28; 3.41; 3.40 |

The bytes are steady. The waits are probably better, though the ranges of the p99 touch, and the CPU did not move. Files are recycled only from about the twelfth second, so these runs show little of that.
What is left is four copies of the trade, and 170 bytes for each replica.

## A smaller trade

A trade of the peak has about five recipients and 3.5 legs. The savings here are reckoned from the formats.

| bytes | saves | |
| --- | --- | --- |
| the trade's secret, in each view and in the blind tree | 190 | **Built at `6343153`.** It now derives from the header's salted hash, which just the same nodes have. Receipts keep their form |
| each record's timestamp, and its expiry as a time | 80 | **Built at `d7056c3`.** The timestamps follow from the entry's offset, and the expiry is a lifetime |
| a verdict, copied into each recipient's share of the archive | 480, there | **Built at `619de59`.** Verdicts lie in chunks of their own. A reader that catches up from the archive now fetches about 300 KB more for each busy segment |
| the encapsulation in each envelope | 160 | Argued. One for all recipients needs HPKE to reuse its randomness, which RFC 9180 forbids. [Naming a channel](delivering-keys.md) needs state that must never be lost |
| the root in each vote | 140 | Argued. Half a hash could be made to collide. A keyed tag would do, but a node that looks for a thief's votes reads the root back |
| the root in a verdict | 32 | Argued. As associated data it would be bound by a 128-bit tag under a key that the submitter knows, and a receipt rests on that binding |
| names that recur within a view | about 130 | Argued. A view's length would then tell the sequencer whether one party is in several legs |
| hidden hashes, salts, tags and the padding of votes | none | Each is as short as its purpose allows |

The verdict's key used to rest on 256 random bits. It now rests on the header's salt of 128 bits and on the header, as the hiding of the header always has, and X25519 is no stronger.
Deriving both salt and secret from one short seed would have saved as much in a view. But the mediator could then have searched for the seeds of all trades at once, without guessing any header.

## The way to the disk

Built at `a950a24` and `60df748`. The same machine, three runs of `cargo run --release -p harbourline-sequencer --example syncs -- FOLDER`, which keeps every rival:

| one write of about 10 KB, and its sync | bytes beyond its own | p50, µs | p99, µs |
| --- | --- | --- | --- |
| appended through the kernel's cache, as before | 4,100 | 282; 260; 249 | 464; 448; 439 |
| direct, to a new file | 510 | 252; 241; 284 | 396; 426; 471 |
| **direct, to a recycled file** | 510 | 170; 165; 176 | 323; 336; 335 |
| that, beside segments that are stored and synced whole | | 188; 187; 196 | 887; 1,070; 1,917 |
| **that, beside segments that are synced every 512 KiB** | | 173; 197; 196 | 392; 469; 413 |

So direct I/O saves the bytes, recycling the time, and pacing the tail. The bytes are those sent to the device. A drive with 4 KiB sectors that takes writes of 512 bytes, as this one does,
may still rewrite a whole sector inside. Where the kernel reports no direct I/O, as before Linux 6.1, the log goes through the cache.

Two options were only argued. **Padding each write to a page** repeats nothing, but an idle log makes twenty small entries a second, and its files would be twenty times what `retention` allows for.
**Filling new files with zeros** would write the first seconds of every start twice.

### An old record must not pass for a new one

A recycled file goes on with an older segment. Its records have lower indexes, which would have been enough. But most of those bytes are envelopes, and a member can
give one the form of a record with a later index, in the hope that the log will one day end just there. So the checksums of a segment's entries start from that of its header,
which covers a key that no member has. A forgery then passes once in 2^32 tries, and gets one try for each start of a replica.

[The high-water mark](losing-most-disks.md) still tells a torn tail from a lost write, since it never depended on a file's length. A wrong guess: I first let recovery cut off the old
bytes in silence, and damage then went unreported too. A test of faults looks for that report. Each write now ends with an empty record, so a replica warns only of a tail that lacks one.

Free files are at most a sixth as many as the log's segments, and go at the first write that fails, in case the disk is full. The disks of the simulator and of the sequencer's own tests tear
a write over old bytes, and let those show through. Ordinary seeds lost power during such a write only 6 times in 900, so some are now drawn for it, and the first 40 do so 28 times:

```sh
harbourline simulate --first-seed 37000000000 --seeds 40
```
