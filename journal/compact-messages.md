# Compact messages

**A trade of the peak takes 2,720 bytes in the log where it took 4,200, and an instructed one 4,460 where it took 7,890. No length tells more than it did.**

## The problem

Every sequenced byte is written four times, and crosses the leader's link about three times. The leader also widens the gaps between its batches by the flow of bytes,
and stopped its previews at 30 MB a second, which 3,800 instructed trades reached. So bytes cost time as well.
A count by field showed that 1,600 of a trade's 4,176 bytes were names, ids, amounts and headers, with the padding that [keeps lengths from telling them apart](bugs/600-sizes-tell-parties-apart.md).
An id takes 65 bytes in each copy, and an instructed trade had about thirty copies of it.

## What each change gains

The counts are `sequenced_bytes_per_trade` of `bench --contracts 100000 --rate 200 --seconds 8 --seed 7711`, with 150 participants, on four cores of a busy machine.
The instructed column adds `--blind 1 --settle-within-ms 3000`. Each is one run. At this rate few votes share an envelope, so the first row is 1% above the peak's.

| | commit | the mix | gain | instructed | gain |
| --- | --- | --- | --- | --- | --- |
| format 4 | `72e20d23` | 4,202 | | 7,892 | |
| the header and the key encapsulation once | `4bb56c94` | 3,707 | 495 | 7,386 | 506 |
| parcels bound to their trade as associated data | `69eaf665` | 3,259 | 448 | 5,680 | 1,706 |
| numbers for names, and packed ids | `e3f0e6ae` | 2,721 | 538 | 4,458 | 1,222 |
| the target | | 2,800 | | 4,700 | |

The estimated floor for the mix, with the same privacy, is 2,000. A trade through a central counterparty now takes 4,170.
Two further runs were thrown away, with 3,167 for an instructed trade and 1,664 for the mix. The machine was so starved that most trades were never sequenced, and the figure is divided by all that were offered.
So read it only beside a finite p99.

## The choices

### The header once

It is in the request's common bytes, under a key that derives from its salt. Each view has the salt already, and the mediator has only the salted hash.
A submitter can no longer show two recipients different headers in this form. It still can in that of format 4, and the tests of decoys use that.
The submitter's node has the salt too, so a client [binds each part to the header](bugs/1250-hidden-legs-under-another-header.md).

### One ephemeral key for all recipients

| option | bytes for six parts | verdict |
| --- | --- | --- |
| An encapsulation in each part, as [before](delivering-keys.md). | 192 | |
| Channels that are announced once, and then numbered (argued). | about 24 | It needs state in every backup and at the mediator, which has no disk. |
| One ephemeral key for all recipients (built, for clients). | 32 | Chosen. |
| The key that two members share (built, for nodes). | 0 | Chosen. It also spares a node the key exchanges. |

A client runs the library's HPKE for each recipient with the same randomness, so readers are unchanged. The recipients' keys differ, since each derives from another Diffie-Hellman secret and from both public keys.
This is the known technique of randomness reuse, but RFC 9180 does not provide for it, and nobody outside has reviewed our use.

**My first plan leaked.** It kept the period of 65,536 envelopes. With one key for all, every recipient sees when the period ends, and so could count the trades that the client sends to others.
The period is now ten minutes. A look into a client's memory opens at most that much of its past. That is less than before for a quiet client, and more for one that sends a recipient over 110 trades a second.

A node's seed now opens the requests that it has sealed itself, which it did not before. That shows a thief nothing new: a plain trade's legs are all in the node's own view,
and all that a coordinator puts into an attempt was sent to it under the same seed.

### Parcels

A parcel is logged twice, and about eight make a trade. Each had its sender, the coordinator, the padded id, an expiry and a release. Now it has only its legs, whose sender it is.
The trade, the expiry and the release are associated data. The last two travel beside the parcel, as times of eight bytes.
As differences from the header's expiry they would take half of that, but their lengths would tell the sequencer how far off a deadline is.

### Numbers

A party or an instrument takes three bytes. A variable length would tell early names from late ones. An id cannot be numbered, and padding it to a few sizes would tell a bank's short ids from another's long ones.
So it is packed in base 66, in which the longest takes 49 bytes.

| how names are found | verdict |
| --- | --- |
| A wire type beside each message (argued). | There are over twenty kinds of notice, and each new one could forget a name. |
| Each name looks itself up while it is serialised (argued). | It needs the directory in a thread-local, which takes either unsafe code or shared counts for each message. |
| Names detach themselves into a list, which is numbered afterwards (built). | Chosen. It costs a byte for each message. The notices of dates and offers were written at the same time, and needed no change. |

**A resumed log may give a number to another name,** if governance adds the lost names again in another order. Leaves hash the names, so no such trade can commit. But the submitter's node would have vouched for the wrong root and spent the id,
so a client gives it the root, and it answers `STALE_REGISTRY`. No root covers a notice, so each ends with a CRC-32 of its names. That costs about 32 bytes for each instructed trade.

**A name now costs its reader a look-up, before anything is known about the sender's authority.** So a message to another node has at most 1,024 names, unless it changes mandates, whose bytes count sixteen times.

### Across the upgrade

A message that was written before the upgrade may be sequenced after it, a coordinator may hold a parcel for months, and old clients go on sealing. So the protocol in force cannot say which form a message has.
A request has a preamble or lacks one. A parcel or a notice is tried under the new purpose and then under the old, which costs no byte. Before the upgrade only the old forms are read or written.
`simulator/tests/straddling.rs` puts the upgrade after each call of a trade, with each node's messages delayed across it in turn.

### Room for what comes next

A parcel, a view and a notice are ordinary serialised types behind their list of names, so a flag is one more field and a batch one more kind of contents. The preamble's header is opaque, and can hold several.
An account's suffix can stay in place while its party goes to the list, as a lot's label does.

## What went wrong on the way

- **A node that waits for missing legs reads ahead with an old directory.** If it was held before the upgrade, that has no numbers at all, and it could never have read the answers. I found that by reading. Those notices spell their names out, and so do statements.
- **I first spelled such names in the packed form,** at 52 bytes each. The floods in the tests of hostile members use the same function, so they became thirteen times as large, and one did not end within minutes. `acf055bc` gave them the spelled form of format 4 again.
- **The simulated attacker chose among all three forms at random,** and put compact parcels into views of format 4, which have no place for their validity. Its attacks then failed too early to test anything, and nine tests said so.

## What was left

| option | estimated gain | why not |
| --- | --- | --- |
| A keyed tag in place of the root in each vote | 100 | A node reads its own votes back to learn which root a thief approved, under keys that may have been rotated since. A root that is merely cut to 16 bytes would let a submitter find two trees that share it. |
| A side's own notice leaves out what its contribution has | 450, instructed | Its node would have to be sent the contribution as well, and open its own parcel. |
| A verdict without the root | 35 | A node that could not open its view must still check the signature. |
| A leaner record in the log | 85 | An entry has no version of its own, so [the upgrade would have to close a segment](upgrades.md#what-is-not-proven). |
| Compressed memos | unknown | A length would then depend on what the memo says. |
