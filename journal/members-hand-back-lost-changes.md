# Members hand back the changes of governance that a log has lost

**The problem** is the rest of [bug 2001](bugs/2001-what-was-taken-back-is-lost-with-every-copy.md). `resume-log` lost a change of which the resuming governor had no copy, although every running member had read it.
After a lost rotation, the thief could thaw and trade. [A reading](reviews/review-the-proofs-of-the-limits.md) proposed that members keep the signed changes and hand them in, since "nobody need be trusted".

## Three things that the proposal had missed

They were found by reading the code before anything was built.

1. **A member never had the whole change.** It is delivered the common part and its own. The signatures cover a digest of all parts, and the replicas need theirs, which has the pass of a rotation.
2. **Signatures do not say where a change stood.** From format 5 on they leave out the change before, so that proposals can be signed side by side. A hostile member could put the suspension in the place of the rotation before it, whose own copy
   would then no longer follow. It could also hand in any signed proposal that had never been submitted, or had lapsed, with a first offset of its own choice.
3. **Every reader judges the signatures for itself,** at the offset of the delivery. A direct change is signed for 30 s. A governor signs its copy afresh, and a member cannot.

## The design

| part | what it does | where |
| --- | --- | --- |
| Attestation | Before a batch that ends in a change, a replica sends all its parts, and a MAC of the whole and its offset under the key for positions | `History::attestation_at` |
| Copies | Participants, mediators and governors keep one file for each change, named by the change before it, up to 256 MiB. The newer of two for one place stays | `link/src/change_folder.rs` |
| Collection | Once the order is approved, the replica that will resume asks each node or governor that dials for the successor of its log's last change, and for a newer rival of each that it has | `disaster/salvage.rs` |
| Renewal | The record of the resumption carries the governors' order, which [renews lapsed signatures](#who-may-waive-a-lapse) | `Charter::follow_resumption` |

The other parts tell a member nothing new: they are keys that are sealed for their readers, and a copy of what the roster says. The founding is left out, since one of its parts has the salt of the replicas' key.

The order waits until every node has had nothing to add, or for 6 s after the chain last grew. A node's longest patience with a dead replica is 3.2 s. So a silent or hostile member costs 6 s, and one that gives genuine changes slowly, which nobody else has, 6 s for each.

## Options that lost

| option | why not |
| --- | --- |
| Trust the signatures alone | Point 2. It would also need the council to be followed and signatures checked for each hostile offer, where a MAC is one hash |
| Readers skip the lapse for any replayed change | The mediator is not told what is replayed, and a governor could then revive a lapsed proposal alone, since its copies come with the order |
| Keep the copies in the participant's store | That store is set aside at the very resumption, and the mediator, which reads every change and is seldom away, has none |
| Keep them in memory | A loss of power takes the sequencers' disks and restarts the members at once |
| Hand in all after an offset, unasked | 150 members would each send the same megabytes at each dial of a halt that may last hours |
| Keep only what the archive lacks | The store may be lost too, and a registry is small beside a member's books |
| Only show the last change, and have the command refuse | A hostile member could then block the order, and the change would still have to be made again |

## What stays a limit

A change is lost if no governor has its copy, and every node that had read it is away or has lost its disk. [The proof](what-a-member-cannot-get-back.md) covers just that.
A ledger that is still in format 6 sends no attestations, since its nodes could not read them. There a governor's own copies serve, which nothing attests. They only follow the end of the attested chain.
At first they won over a member's (bug 8202), and then a member's won over any of a governor's (bug 8205). Both ended when governors got attestations too.

## Who may waive a lapse

At first a replayed change was followed by its first offset, as of which readers judged it. Readers cannot check the MAC, so that was the sequencer's word (bug 8203).

| option | verdict |
| --- | --- |
| A first offset must be later than all that the reader has read | Readers have different slices, so they could disagree on an honest log, as when it is lost twice |
| The resuming governor signs each replay | One governor and a sequencer would do what takes a quorum, and the signer may be removed half-way along the chain |
| Each replay carries the order | The same: a lost change may replace the council that signed it |
| **The record carries the order, which renews what held at its offset until it lapses itself** | Chosen. It deletes the suffix, and a record that is made up or shown again gains nothing |

An earlier renewal that still held at a later order's offset is renewed too, since its changes may not have come back before the second loss.

**What is left** is what the quorum has signed. While a real order holds, a hostile sequencer can order a proposal that has lapsed since the order's offset. `void-proposals` stops that.
If the order was approved by a council that only a cut-off tail had, it renews nothing, and lapsed changes stay lost. That is argued, and not tested.
[A second reading](reviews/review-renewals-and-the-patrol.md) adds two cases: an order that is given just before it lapses renews for as short a time, and one that was signed and never obeyed renews too.
