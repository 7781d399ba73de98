# Three ways in

**Sealed, plain and instructed all end in the same request, and pass the same checks.**

## The problem

In Canton the submitter's node builds the whole transaction, and so sees all of it. We want no node to be handed a leg
that does not concern it. But somebody has to hash the legs into one tree, and not every client can link a library.

| way | who has the whole trade | for whom |
| --- | --- | --- |
| sealed | the client's own process | an agent or venue that knows the trade anyway, under mandates |
| plain | the node, and only if every leg concerns it | a client with nothing but gRPC, such as the buyer in a two-leg trade |
| instructed | nobody | parties that tell their own node their own side, as at a depository |

Plain is the sealed path run inside the node, after a check that no leg is foreign. The node then opens its own view
again like any other, which wastes one decryption and saves a second code path.

## How the issuer knows that the sender agreed

The issuer's node stores the sender's contracts and locks them. If it did so on a stranger's word, any member could
freeze a party's cash, or find its balance by trying amounts. So it needs the sender's authority too. We weighed these on
paper and built one of each kind:

| option | for mandates | for instructions |
| --- | --- | --- |
| The authority travels with the trade | A signed mandate costs bytes and a signature check per leg, and revoking it needs the log anyway | **Chosen.** The sender's node encrypts its legs under the key that it shares with each confirmer. The coordinator can neither read nor forge them, so the ciphertext is the proof, and costs no public-key work |
| The authority is sequenced to the issuer beforehand | **Chosen.** One row for each grantor, grantee and instrument, and one look-up per leg. Each issuer hears only of its own instruments | Every issuer would hold state for trades that may never come |

A mandate for "all instruments" was dropped. It would have to go to every issuer, and tell each of them who deals with
whom. The price is volume: a minute of the workload `peak` needs about 300,000 rows, and half an hour 4.5 million.

## Traps that shaped it

- A hostile coordinator could put one sender's legs into the tree twice. A recipient takes one parcel for each sender,
  and the sender's node compares its legs with its instruction as a multiset.
- A party that only *receives* is no recipient if its counterparty leaves the leg out, and so cannot object. Each side
  tells the coordinator how many legs it expects, and the counts must add up.
- An instruction needs no lock of its own. It names a trade id, and an id is taken by the first request that bears it.
- A view does not list its leaves' confirmers. The recipient works them out from its own registry, so a tree that leaves
  a stakeholder out simply has another root.

## What each costs

An instructed trade takes a fourth round through the sequencer, for the instructions, and its legs cross the log twice.
The figures are in [first-version.md](first-version.md).
