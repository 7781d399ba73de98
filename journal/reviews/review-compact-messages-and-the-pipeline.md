# A second reading of the compact messages and the participant's pipeline

It covers [compact messages](../compact-messages.md), [the instructed path](../the-instructed-path.md) and [the pipeline](../the-participants-pipeline.md).
**It found one leak, which is fixed: [a submitter's node could send hidden legs again under another id](../bugs/1250-hidden-legs-under-another-header.md).** It found no race.

## What was run

A client of `72e20d23` issued, and sealed a trade that its node may not see, on eleven nodes that were founded in format 5. The old and the new client each repeated the other's trade, and got its outcome.
The tests of the upgrade and of governance passed on real processes. Everything in the next two tables was only read.

## The messages

| suspicion | finding |
| --- | --- |
| With one ephemeral key, one recipient opens another's part. | Each key needs that recipient's secret, and derives from its public key too. |
| The mediator opens the header. | It has only the salted hash, and the salt is random for each sealing. |
| A coordinator opens a parcel, or moves it. | The key is the author's and the reader's. The trade, the expiry and the release are associated data. |
| A reader knows a number too early, or too late. | A directory shows only the numbers below its own count, however far the shared rows have come. A node that reads ahead is sent spelled names. |
| An owner and an issuer read one change of mandates differently. | Both take the larger bound on names for a copied delivery, and try keys and purposes in the same order. |
| A length tells names apart. | Numbers, ids and labels have one width each. |

Three things remain, and none lets a wrong trade commit.

- A preamble says in the clear whether a client or a node sealed the request. SECURITY.md now lists that.
- AES-GCM-SIV does not commit to its key. So a submitter who works hard could make one header open in two ways under two salts. The roots then differ, as with a decoy of format 4.
- The root that a client gives its node checks only the names in that node's view. If a resumed log has renumbered a name in a hidden leg, a client with the old numbers gets an abort and not `STALE_REGISTRY`,
  and the leg's node may show the aborted leg to the party that now has the number. A later try [showed no such leg](../bugs/6200-a-count-of-resumptions-came-again.md).

## The pipeline

| suspicion | finding |
| --- | --- |
| An offset is reported before its rows can be read. | A batch is staged before its announcement is queued. A stream goes only as far as has been announced, and keeps a party unread while the snapshot is ahead of that. |
| Work that was done ahead outlives its registry. | The core compares the keyring and the directory at each delivery, after retired keys have lapsed. |
| A verdict is checked against a request that the batch has changed. | The check reads only the root, the secret and the leaves, which never change. |
| A wake-up is lost. | The queue goes idle only under its lock, and when it is empty. A node with looks out still asks for the time, and each look keeps an appointment. |
| A merge of layers races with staging. | The merge holds its layers, so none is absorbed meanwhile, and it excludes flushes. |
| A hostile set is unsorted, repeated or slow to build. | Decoding sorts once and drops repeats. Only a set of up to four is searched as it grows. |

## The changed tests

| test | verdict |
| --- | --- |
| `decoy_attempts.rs` | It is as strict. It sends the same requests of format 4, which nodes still read. |
| The decoy case of `an_instruction_whose_legs_committed_unseen_…` | It is as strict. Its assertions are the same, and the request is read after the upgrade. |
| The simulated hostile member | It is as strict, and uses three forms. None of its instructed attacks mixes headers, so none falls back to the form that cannot hold its parcels. |
| The fuzz targets | They cover the old forms and the new. The target for notices encodes a compact input again, so only a unit test and `straddling.rs` meet a wrong checksum. |
| `lengths.rs` | It is stricter, since it compares the common bytes too. |
| The search for canaries, `versions.rs`, `sides.rs`, `thief.rs` and the store's `agreement.rs` | They follow the new interfaces, or only add cases. |
