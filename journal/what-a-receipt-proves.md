# What a receipt proves

**A receipt is a party's part of the tree, the mediator's signature on the root, and its own node's signature on the time. It costs
the core's thread about 5,900 instructions a trade, and each recipient about 226 bytes for as long as it keeps history.** Built in `65a8ddf`.

## The problem

We had kept the mediator's signature [so that a verdict could be shown to a third party](tags-for-signatures.md), and thought that a
receipt was that signature and a Merkle path. Reading the protocol again as a forger showed three holes.

| hole | what closes it |
| --- | --- |
| The mediator cannot know who *ought* to confirm a leg. A member can submit "A pays me" with itself as the only confirmer, and gets a real, sequenced commit | The verifier works out the confirmers itself, as a recipient does. So "the public keys" must include each party's host and each instrument's issuer |
| The mediator signs before the verdict is sequenced. One that expires is a signed commit for a trade that timed out | It never reaches a member, and the party's node must sign too. See below |
| The verdict names the request's timestamp, but not its own | The decision timeout bounds it, so the keys carry each timeout's period. The exact offset is the node's word |

## Who says that it was sequenced

These were weighed on paper. Only the last was built.

| option | why, or why not |
| --- | --- |
| A quorum of sequencers signs each entry, and a verdict comes with a Merkle path | The only proof that needs no member. But it puts signatures into every round of the log, and a path into every delivery |
| The mediator signs again once it has read its verdict back | A fourth round for every trade, and a second signature |
| The mediator signs on request | It keeps no disk, and has forgotten the trade |
| The counterparties' and issuers' nodes sign on request | Nothing on a trade's path. But a receipt is wanted most when a counterparty is hostile or gone, and then it would not answer |
| **The party's node signs on request** | Nothing on a trade's path, and it needs nobody else. A false receipt takes that node *and* a leak from the mediator or the sequencer, which the ledger trusts already |

A hostile node can still move `committed_at` within the decision timeout, and leave out a leg of its own party. `verify` prints the bounds that do not rest on it.

## What is stored

A verdict's encryption is deterministic, so only its signature is kept. The legs are in the updates already. That leaves the secret, the salts and the
hidden hashes, in one row under the commit's offset, which is pruned with the updates. A neighbour's leg is hashed when the receipt is
asked for, and merged with the hidden hashes beside it, or their shape would show which legs the node had seen.

The cash issuer's stream of 250 four-leg trades, read by its core over a store in memory, at `ee84f2e` and at `65a8ddf`:

| | before | after |
| --- | --- | --- |
| instructions, by `callgrind` | 320.8 million | 322.3 million |
| bytes a trade: update, record and contracts | 233 | 233 |
| bytes a trade: proof | | 226 |

We take 5,900 instructions to be about 1 µs, but could not time it. Our harness sealed each trade under a fresh key, so a key exchange was most of its 84 µs, and
three pairs of runs on a busy machine differed by -1.1, +1.1 and +0.9 µs. The harness was not kept.

**The disk is the real price**, since signatures, salts and hashes do not compress. `bench --scale 0.05 --contracts 20000 --seed 3 --rate 300 --seconds 25`,
once each, side by side. The second build also has the other changes of that day:

| | `4c51ed4` | with receipts |
| --- | --- | --- |
| stores, write-ahead files included | 44.6 MB | 59.3 MB |
| backups | 22.2 MB | 31.0 MB |
| bytes sequenced, a trade | 3,099 | 3,093 |

Both include the opening contracts and mandates, so a long run grows by a larger share. Nodes that are only a trade's issuers could do
without the row, which would spare the busiest altogether. We kept it, because an issuer is a party too.

## What is left

- The file of public keys is not signed. Governance signs the directory only as ciphertext, so a receipt cannot carry a certificate for one party.
- A participant that was admitted later has the keys only from then on.
- A receipt has to be exported before its trade's history is pruned.
