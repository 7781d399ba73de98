# A quorum of governors

**A change to the registry is a link in a hash chain, with k Ed25519 signatures. The leader and every reader check it by one rule,
and each governor works out for itself the bytes that it signs.** Only this design was built, at `20337fd`. Every rival below was argued.

## The problem

One seed signed the registry, so the obvious step was to ask readers for k signatures. Reading for what else that folder could do showed
that this would have left most of the power where it was.

| what one key could still do | why | what we did |
| --- | --- | --- |
| Set any quota, release the archive, or shut a member out with a false pass | The sequencer read its own part of a change, and checked only the certificate | The signatures cover a digest of all the parts, and the leader checks them |
| `resume-log`, `retire-sequencer` | These bypass the log, and had no signature at all | They are signed orders, which the replica checks |
| Fill every disk | Governance has no quota, and could send any envelope | The leader takes nothing else from it |
| Block its own removal | All governors are member 0, whose oldest of 16 connections makes way for a new one | A certificate's own oldest goes first |
| With the authority's key, be any member, or a replica and so everybody | A name in a certificate was enough | Pins: members' and governors' in the registry, sequencers' in each node's files |
| With the authority's key, be a member's API and collect tokens | Clients trust that authority | `apply --own-authority` |

## The choices

| question | chosen | rival, and why not |
| --- | --- | --- |
| The signature | k plain signatures, 96 bytes each with the key | A threshold scheme such as FROST leaves readers as they were. But it needs two rounds and shared state, a new dealing at each replacement, and a module that speaks it. Nor would the log say who signed |
| What is signed | The delta, which each governor derives from a readable change and its own reading of the log | Bytes made by the proposer would allow signing without a network, but the words shown would be the proposer's too. The price is that the directory's key must be sealed deterministically |
| Order and replay | Each change names the digest of the last, from the ledger's id on | Signing the change by name, so that proposals commute, would spare proposing again. But then every reader must work out its effects, and the sequencer and the mediator may not know what a party is |
| The founding | A key that `init` throws away signs the first entries, and the last hands over | Governors sign the founding: another round of files before anything runs. A digest of the founding in each `node.toml` is as good, but a large directory takes several entries |
| The sequencers' pins | In `authority.pem` | In the roster: a replica with an empty disk must know its peers before it has any |
| The directory's key | Each governor has it | Shares of it: each of 150 participants has the whole key already |

The chain made the once-tag on changes needless, and an admission is now one entry where it was two. A rotation's overlap used to end at a time that the
command chose. Signing may take days, so it now runs from the change's own timestamp.

A trade pays one comparison of its sender with member 0 for each submission at the leader, and for each delivery at a reader. Pins are looked at when a connection opens and when
the registry changes. We did not measure either.

## What checked it

The tests were written after the code, so we took the checks out to see each test fail: the leader's, the readers', the pins, the unapplied entries and the founding's salt.
All were caught. That patch was not kept.

We also followed the guide on three loopback machines, in the test profile on a shared host: founders' own keys, every node wrapped by SoftHSM, and two of three governors, one of them in the token.
Under `bench --seed 7 --scale 0.1 --contracts 20000 --rate 300 --replicas 2 --seconds 25 --cluster` they made nine changes, among them a replacement, a rotation and two suspensions. Every guarantee held.
Of 7,536 trades, 1,006 aborted as `SUSPENDED` and 131 for lack of funds. None timed out, and the longest wait of a commit was 168 ms. From proposal to submission each change took 1.0 to 1.4 s. That is one run, with no faults.

## What we got wrong

- **A halted replica does not know who governs.** It applies no entry until a leader says what is committed, so after a restart its history may be empty, and
  an empty registry approves anything. That is just when `resume-log` is given. It now counts the changes in its unapplied entries and in the archive.
- **Deterministic sealing gave a secret away.** The replicas authenticate positions under a hash of the founding entries, which was secret only because those had HPKE's randomness
  in them. A participant could now have worked it out, and halted the ledger with a false position. No test failed: we saw it by chance, beside a test that did. The founding now has a salt for the replicas alone.
- **A replica with an empty disk cannot check an order**, so it takes a retirement only from its peers. The command asks all four, but one test of faults asked only an empty one, and now asks one that has a log.
- **Tests that submitted only beside the records** missed that a governor in its own folder locked that folder twice, under two spellings.
- **An order could be given twice.** One governor could have kept a signed retirement, and undone the reinstatement with it. The order names the count of those before it.
- **A governor that removes itself never learns that it has.** Its connection is closed before the change is served. We refuse that, rather than let former governors read on.

## What is left

A governor must reach the sequencers in order to sign a change. Proposals cannot overlap. Members' and sequencers' certificates are pinned for good, so a lost `node.key` must come from the safe.

```sh
cargo test --workspace --test council                  # the nodes' rule, behind a sequencer that checks nothing
cargo test --workspace --test hostile governors        # one governor, and the authority, on sockets of their own
cargo test --workspace --test governance council       # the operator's guide
```

## Who has which power

| power | who has it |
| --- | --- |
| admit, add, rotate, suspend, waive legs, set quotas and the timeout, release the archive, move a sequencer, appoint governors | *k* governors. The leader and each node check the signatures |
| `resume-log`, `retire-sequencer`, `reinstate-sequencer` | *k* governors. The replica checks them against the last governors in its own log, or in the archive |
| read the names of parties and instruments | each governor, as each participant can. The secret that the directory's keys derive from is given to it as it is appointed, and gives no power. After a governor's removal the next change to the directory has a new one, so that governor reads no later names |
| put anything else into the log | nobody. The leader takes only approved changes from a governor |
| be a member, a governor or a sequencer | only the holder of a pinned key. The registry pins members' and governors' certificates, and each node's `authority.pem` the sequencers' |
| issue certificates | whoever has the records. One that is not pinned opens nothing but the roster and the encrypted directory. It can still pass for an API, unless the member has [its own authority](../docs/operate/deploy.md#founders-who-make-their-own-keys) |
| sign the log's first entries | a key that `init` makes, and never stores. The last of those entries hands over to the governors |
