# Binding the sides

**Each named side is a blinded leaf under the root, which its host must approve.** Built at `bba3181`.
[The protocol](../docs/concepts/protocol.md#binding-the-sides) has the rules.

## The problem

Four parties instructed one delivery versus payment: two banks moved the cash, and their two depots the bonds. The coordinator
named only the banks, and the cash moved without the bonds. No node was hostile. Each checked its own party's legs, and nothing
that any of them had been told mentioned the other pair.

The simulator had run such trades in thousands, since its legs are drawn at random. But its coordinators always named every side,
and its hostile member never coordinated an honest party's trade. A test even showed the split, and called it a limit.

## Options

| option | | why, or why not |
| --- | --- | --- |
| A hash of the list in the header | argued, and refuted by the model (`any-voters`) | The coordinator copies the hash and leaves the legs out. The absent side is never asked |
| Each vote carries a tag for each of its sides, and a digest of all tags | argued | Votes are padded to one size, so every vote of every trade would grow from 53 bytes to 101 or more. A node with several sides needs several tags. A hostile pair that reports no tags can still add a leg |
| One extra leaf for the whole list, confirmed by all hosts of sides | argued | It needs no change to votes, but an issuer cannot check it without the list. So a hostile pair can add a leg in an honest issuer's instrument |
| Salts that derive from the secret alone | argued | Most callers will give no secret, and an issuer could then find every side in 600 guesses each |
| **One salted leaf for each side, confirmed by its host, and one more bit in a vote** | built at `bba3181` | Chosen. It is what the commit already does for legs: the mediator compares blinded leaves with those who voted |

The host is hashed into each leaf, so a hostile side that knows the secret can work out another side's tag and still cannot vote for it.
The coordinator's node adds a random value to the salts, so the secret is needed only against the coordinator itself. The leaves
are beside the tree of legs and not in it, so that places, contract ids and `leg_count` stay as they were. Neither the leaves nor
the checks know which kind of instruction they serve.

### Groups that share no leg, without `sides`

Only the coordinator's node meets all sides, so only it can refuse such a trade, and it did not know who pays whom.

| how it could find out | | |
| --- | --- | --- |
| from each leg's confirmers | argued | Two banks and their two depots are usually on the same two nodes, and then look connected |
| each side names its counterparties | argued | It would learn the name of a counterparty that never instructs |
| **each pair of counterparties sends one keyed hash** | built at `bba3181` | Chosen. It takes 8 bytes for each counterparty. The key comes from the two members' *first* keys, or a rotation between two instructions would part them |
| it refuses if it holds an instruction that the coordinator did not name | argued | Any member could then stop any trade whose id it can guess |

Nobody can stop a coordinator, careless or hostile, from settling one group of sides that did not name the others. What is left is
a connected trade, and just what each of its sides asked for. The refusal makes sure that nobody comes to rely on such a trade.

## What it costs

Sequenced bytes for each trade, in one replay of each, of `harbourline trace peak --participants 12 --contracts 20000 --rate 300 --seconds 20 --seed 1`:

| trace | at `33de29a` | just after `a8a3a0f` |
| --- | --- | --- |
| as generated, where no trade needs `sides` | 3,220 | 3,225 |
| every two trades merged into one blind trade, so that nearly all name their sides | 9,625 | 11,822 |

Votes are the same size as before. The merged trace was also replayed with `--audit`, under the faults that `--random-faults` draws: the
sequencers cut off, a mediator wiped, a participant killed and everything paused. Of its 3,026 trades 2,898 committed, and the checker found nothing.

## With each check taken out again

Each row is `harbourline simulate --first-seed 12000000000 --seeds 120`, or 1,500 seeds where the count says so. With every check in place, 3,000 seeds pass.

| the mutation | seeds that fail | the first | its message |
| --- | --- | --- | --- |
| `authority.rs`: the instruction's digest is not compared with the view's | 5 | 12000000006 | bound-6~1 committed without exactly its named sides |
| `authority.rs`: `tags.are_of` is not asked | 2 | 12000000092 | bound-2 committed without exactly its named sides |
| `authority.rs`: a named side on the same node need have no leg | 2 | 12000000024 | bound-2~1 committed without exactly its named sides |
| `authority.rs`: a node with no instruction approves its side leaves | 7 of 1,500 | 12000000194 | bound-6~1 committed without exactly its named sides |
| `authority.rs`: `tags.include` is not asked | 10 | 12000000006 | an issuer accepted a leg of bound-2~1 whose sides nobody named |
| `decide.rs`: the hosts of side leaves need not be recipients | 3 | 12000000017 | bound-7~1 committed without exactly its named sides |
| `tally.rs`: the vote's bit for side leaves is ignored | 9 of 1,500 | 12000000177 | bound-0 committed without exactly its named sides |
| `instructed.rs`: `are_connected` is not asked | 4 | 12000000017 | t7~1 committed without consent |
| `instructed.rs`: the coordinator does not compare the sides' lists | none | | The sides' nodes still reject the trade, so nothing is broken. It only loses its id |
| all of these | 52 | 12000000004 | t45 committed without consent |

Each mutation, the ninth too, also fails a test in `simulator/tests/hostile/sides.rs`. A model tries 378,904 states, with every way to host four sides
and every mix of legs and leaves, and has a counter-example for each of seven weakenings:

```sh
cargo run -p harbourline-models --example explore -- sides --weakening any-voters
```

## Wrong guesses

- I first took the one extra leaf for enough. It stops a side from being left out, but "and no other" needs the issuers, since no named side sees an added leg.
- The first version had one check more: that a side without a list rejects any request with side leaves. The other checks imply it, so it went.
- The simulator's careless coordinators gave up when they were told that the sides made no whole trade, and the checker then reported an id with no
  outcome. The checker was right, and the clients now carry on until they are refused.

## The leaves and the links

If the instructions [name the sides](../docs/integrate/instructions.md#naming-the-sides), the root also commits to one *side leaf* for each:
`H(H(salt, name), host)`. The salts derive from the sides' hash of their list and secret, and from a random value that the
coordinator's node gives only to the sides' nodes. Every view has the hashes of all side leaves, and the salts of the names in its own legs.

Without `sides`, each side gives the coordinator a *link* for each counterparty: a hash of the two names and the id, under a key that only
their two nodes have. The coordinator's node submits only if equal links connect all of the sides. No other node can check that, since a
group that was left out leaves no trace in the request.

Without `sides`, a hostile coordinator can also put two
groups into one request, which then commits whole or not at all. And if a hostile side is all that joins two groups, it can drop one of
them.
