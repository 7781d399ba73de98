# Rights, totals, and revoking all

**A mandate names its rights and may limit its total. One grantor's changes are a compare-and-set through the sequencer's once-tags.**

Two breaches were found from outside at `33de29a`. The central bank gave the mandate that a redemption needs, with a limit of 1,000, and
bank-a issued itself 20,000 EUR. And "revoke all" at a replica that had just been paused was confirmed 2.2 ms after a grant, which the grantee
then used to take everything. [The API](../docs/integrate/api.md#mandates) says what holds now.

## Why 120,000 seeds saw neither

The simulator's only notion of consent was "this pair of parties never had a mandate". It did issue and redeem in other parties' names, and
called that correct. It did revoke at lagging twins, and never asked what a revocation had ended. We had even met the second bug
[before](reviews/attacking-the-protocol.md), and written a transcript that required the racing grant to survive.

Now a model (`simulator/src/witness/mandates.rs`, `472ab6e`) is given only the clients' calls, the offsets that they were told, and the votes.
It judges both ways: what commits must be covered, and what is covered must not get `NO_MANDATE`. It also judges the issuer's vote, since a
mandate that lives on there alone changes no outcome, but lets the grantee freeze and measure the funds.

## Rights (built at `b318f89`)

Each part in a leg has one right, and none implies another. A mandate that names none gives receiving and sending, as existing clients expect.

| question | answer |
| --- | --- |
| Does a transfer to the issuer need the right to redeem? | No (argued). Whoever may send can send to an accomplice, so it would protect nothing, and it would break payments to a central bank. A holder that only wants to be paid gives `receive` |
| Does accepting a redemption need a fifth right? | No (argued). The issuer is the receiver and loses nothing, so `receive` covers it |
| A leg from a party to itself? | It needs both rights. It reserves funds, so `receive` alone would let the grantee freeze and measure them |

## The total (built at `b318f89`)

The grantor's node and the issuer's both see every leg in which the grantor sends that instrument, so both keep the count. If the issuer's did not,
a grantee could go on freezing and measuring funds there after its total was spent. What the grantor receives is counted apart, by its own node alone.
The issuer's node is told the rights and the total with the other terms, and nobody else learns anything.

| a trade that fits only if earlier ones abort | |
| --- | --- |
| waits in a queue, as for funds (argued) | It would reserve funds while it waited, so 500 requests under a total of 100 would freeze 50,000. And a grant that lowers the total would take back what a queue had granted |
| **aborts at once with `CONTENDED`** | Chosen. The price is that a doomed trade can take down another of the same grantee, at the very end of its total |

| a second grant | |
| --- | --- |
| always starts from zero (argued) | A retry without a `change_id` doubles the total, and lowering it from 100 to 50 allows 150. This is the known flaw of ERC-20's `approve` |
| never does (argued) | A daily grant of 100 gives nothing on the second day, and our own examples could not run twice |
| **does if its expiry differs** | Chosen. A total is a budget for the period that ends then. The command line takes `--expires-at` for an amendment |

The count is in a table of its own, so a mandate without a total still costs one cached read a trade. Its row grew by two bytes, and a flight's by one. The peak was not measured again.

## Revoking all

| option | |
| --- | --- |
| Tell every issuer (argued) | Each learns who trusts whom, or with a blinded name at least that something was revoked. A stale replica does not know of a new issuer either |
| Catch up first, then list (argued) | It ends every grant that was confirmed before the call began. But one that is sequenced between the list and the revocation survives, at an earlier offset |
| The grantor's node revokes in the log's order, and tells the issuers that it missed (argued) | That follow-up must survive crashes and must spare later grants. Until it arrives the two nodes disagree, also on what is used |
| **Compare-and-set** (built at `472ab6e`) | Chosen. A change's once-tag names the grantor's last change, and the sequencer takes one submission for each tag. The loser reads the winner and is made again. No vote, notice or sequencer changed |

The price is that one grantor's changes take a round trip each. Sent at once to two twins, 1 took 10 ms, 20 took 67 ms and 100 took 1.0 s, in an
unoptimised build on a crowded machine, once. A call can carry 10,000 pairs, and the driver's set-up already fills its calls.

## The same cause elsewhere

| call at a stale replica | |
| --- | --- |
| `CancelInstruction` said `UNKNOWN_INSTRUCTION`, for good, of an instruction that could still settle | Fixed by a read barrier through the log. We had documented this, and had taught the simulator's clients to retry it |
| One twin refuses a change because a grant in it has lapsed, while the other's copy is on its way | Fixed: a change expires with its first grant. We saw it when the simulator's new short mandates were refused |
| `UNKNOWN_PARTY` or `UNKNOWN_INSTRUMENT` just after governance added it | Left at first, as that call sends nothing. But it can be a retry of a trade that has committed, so it was [fixed later](reviews/attacking-the-fixes.md) |
| A cancellation is addressed by the instruction that the replica has read, which may have lapsed and been given again with other legs | Left. The party's own node decides in the log's order, so nothing settles. A new counterparty or issuer is not told |

## Each fix, taken out again

At `084c799`, one edit at a time, and then `harbourline simulate`, which runs 1,000 seeds. Paths are under `crates/participant/src`, except for the first four.
With each edit but the last two, a test in `crates/simulator/tests/mandates.rs` or a transcript fails too.

| the edit | seeds that fail | the first | says |
| --- | --- | --- | --- |
| `ledger`'s `MandateTerms::cover` ignores rights | 256 | 1 | the hostile member's t5 is Aborted(InsufficientFunds) |
| `Right::of_sender` gives `Send` for an issue | 55 | 16 | t24 committed without a right from party-4 in I1 |
| ... `Send` for a redemption | 57 | 7 | the hostile member's t16 is Aborted(InsufficientFunds) |
| ... `Receive` for a transfer | 195 | 1 | the hostile member's t5 is Aborted(InsufficientFunds) |
| `core/mandates.rs`: `left` is `u64::MAX` | 134 | 10 | t7 committed without room in the total limit from party-0 in I0 |
| ... `in_flight` is not subtracted | 62 | 34 | t12 committed without room in the total limit from party-4 in I0 |
| ... an abort adds to `committed` | 220 | 4 | 50 of the mandate ... is shown as used, and not 0 |
| ... every grant starts a fresh budget | 25 | 13 | 0 of the mandate ... is shown as used, and not 25 |
| ... only the grantor's node counts | 64 | 10 | the issuer's node looked at funds for t42, without room in the total limit |
| `desk/mandates.rs`: the once-tag is the change's own, as before | 73 | 19 | t21 committed without a mandate from party-2 in I1 |
| ... a change outlasts its grants | 4 | 175 | a change of mandates was refused, and took effect |
| `commands/cancellation.rs`: `has_caught_up` without a barrier, with `--first-seed 3000000000` | 11 | 3000000007 | t11 cannot be cancelled, as a replica does not know of it |
| `core/apply.rs`: change of exactly 7 is dropped | | 13 | panic: a commit conserves every instrument |
| `core/queues.rs`: `join` ignores what is granted | | 5 | panic: reservations never exceed a holding |

The last two test the assertions of `core/invariants.rs` (`b125524`).
