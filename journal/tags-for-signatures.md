# Tags in place of signatures, and votes in batches

**No recipient does public-key work for a trade any more. In a microbenchmark, a trade's messages cost all nodes about 60 µs
where they had cost about 650, and the mediator 15 to 20 µs where it had cost about 70. Bytes per trade hardly moved.**

## The problem

Every recipient verified the host's signature on the root and the mediator's on the verdict: some 13 verifications, and
[0.70 ms of a trade's 4.7](cpu-per-trade.md). For 12,000 trades a second on one machine, all nodes together have about 1.2 ms.
Each vote was also an envelope of its own, with a record in the log and a call to the cipher at each end.

## Options

Only the last two were built. The others were set aside by argument.

| | why, or why not |
| --- | --- |
| Sign a batch of roots, with a Merkle path for each | It saves only when one recipient meets the same batch twice. With 150 hosts and 150 recipients it seldom does, and a path adds 32 bytes a level |
| Sign a batch of verdicts | The same for every recipient but the busiest. Also, the mediator's replicas cut their batches at different places, so a verdict would no longer be the same bytes from both |
| Verify in batches | It about halves the cost at best, and a small node has one or two signatures in hand. Batch and single verification can disagree on crafted signatures, which would split a node from its twin |
| Trust the sequencer's word on the sender | Free, but a recipient is promised to authenticate the sender itself |
| Tags alone on a verdict | It would save the mediator its signature, about 7 µs. But nobody could show a verdict to a third party, and a recipient with a bad tag would time out on a trade that others commit |
| **A tag for each recipient of a request** (`cb8b135`) | 16 bytes each, in place of 64 for all |
| **A signed verdict, with tags as a shortcut** (`cb8b135`) | 16 more bytes for each recipient. A bad tag costs its reader the old verification, and nothing else |

With that, the thread that verified ahead and the verifier's memory of good signatures were dead, and went.

## What a hostile member gains

| it tries | what comes of it |
| --- | --- |
| a good tag for some, and a bad one or none for others | The others reject and keep no trace, and the rest show an abort. That is exactly what a garbled view does |
| a good tag on another root for each recipient | **This is new**: one signature bound one root for all. Each takes the id and may reserve, but its approval names its own root, and the mediator aborts. A host could always do as much with two requests under one id |
| sending a tag back to its maker | The tag covers sender and recipient in order, and its purpose |
| as a client, sealing another tree for some | It has no pair key. Its host tags the root of its own view, for all |
| as a recipient, forging its host's tag | It can, but only the forger would accept it |

We gave up one thing: a recipient can no longer prove to a third party who submitted a request. Nothing used that.

"No outcome depends on a tag" rests on the mediator tagging only what it has signed. A dishonest one could already
commit what it liked. The simulator's witness verifies the signature of every verdict, since no node now does.

## Votes (`053a714`)

The votes that are due after a batch share an envelope, up to 64, each padded to 53 bytes. It expires with the last of them.
Nothing waits in order to fill one. The packing depends on timing, but the mediator counts each vote by itself, in the log's order.

A full envelope of useless votes turned out dearer than we had guessed, which was about 4 µs. At the mediator, with 2,000 requests undecided:

| envelope | before | after |
| --- | --- | --- |
| one vote | 0.84 µs | 0.86 µs |
| the size of 64 | 3.0 µs, as only the first was read | 13.9 µs |
| 4 MiB | 1,373 µs | 0.07 µs, as it is not decrypted |

The worst envelope had become far cheaper, but 4,096 full ones would put 57 ms ahead of honest votes. So the sequencer's
allowance counts an envelope once more for about every four votes that it has room for, and so at most 17 times.

## Numbers

`cargo run --release -p harbourline-seal --example messages`: one thread, 150 participants in turn, four legs, about six recipients.
Microseconds a trade, of three builds started together on a machine with a load average of 105:

| | before | tags and batched votes | and `2d0c8c5` |
| --- | --- | --- | --- |
| the client seals | 49.8 | 16.4 | 13.2 |
| the host opens its view and vouches | 25.6 | 11.7 | 7.1 |
| all recipients open and authenticate | 311.5 | 45.6 | 28.3 |
| they seal their votes | 10.1 | 2.3 | 2.0 |
| the mediator | 68.2 | 18.1 | 14.7 |
| they read the verdict | 240.5 | 6.4 | 5.9 |
| bytes: request, votes, verdict | 2,407, 509, 164 | 2,453, 401, 258 | the same |

**Sealing is the same code in the first two columns, yet differs threefold.** We did not find out why, so the first column's small rows are
not to be trusted. Its large ones are near 13 verifications at 32 µs. In three other runs the last column's mediator took 16.7 to 19.4 µs,
without its link, and in one of two runs side by side the last column did not beat the middle one.

On real processes, with 30 participants at 800 trades a second, the log took 3,237 bytes a trade against 3,319, one run each.

`2d0c8c5` followed the profile. Looking names up in the directory's trees was 14%, and comparing bytes another 4.5%, so the directory has a hash index beside its
ordered map. Pair keys are in a vector by member. A branch of the tree was 65 bytes, so two blocks of BLAKE3, and is now one. BLAKE3 is still the largest item, at 17%.

The same commit lets a lagging mediator use the time in the leader's reports, and pass over requests whose deadlines are behind it.
It skips a vote's envelope only when nothing at all is undecided. Judging by the envelope's own time would be wrong after a roster that
shortens the timeout: a replica could miss one rejection, count a later one, and give another reason than its twin.

## What failed

**Keeping the cipher set up** (`1b5ca90`, removed in `53fcd8d`). We expected it to be the largest saving. It was slower in both runs side by side:
41 and 44 µs to open against 33 and 37. AES-GCM-SIV derives fresh keys on each call anyway, and we suppose that a key of 32 bytes is
cheaper to fetch than a cold schedule. `derive_key`'s context and the lock in `Channels` did not show in the profile, and were left.

**The flood tests on real processes failed with `NODE_SILENT`** at a load average of about 110. We suspected the loss of the second thread, which had
also done key exchanges ahead of the core. Side by side, the code from before failed 6 times in 18, and the new code 5 times, all in that way.
The tests' limits were left alone. Their one change is 16 more bytes in each part, for the tag.
