# What a client is told about an id

> This decision has been partly replaced by [one kind of instruction](one-kind-of-instruction.md).

**No answer says "refused", or advises a new id outright, while the old id has settled or can settle.** Built at `a8a3a0f`.

## `REFUSED` for an id that had settled

`GetTrade` called an id refused if no trade had it and the caller's expiry had passed. An instruction with a settle-by time settles as `t3~1`,
so `t3` was refused, with the advice to take a new id. Reading every other answer for the same mistake found four more:

| answer | now |
| --- | --- |
| `GetTrade` refused `t3~2` once `t3~1` had settled, and an id whose instruction stood until later than the expiry given | `UNKNOWN` |
| `GetInstruction` showed a mere issuer *expired* between two attempts, and then *settled* | `UNKNOWN_INSTRUCTION` between attempts |
| A `Coordinate` with too few sides said to instruct under a new id, although the instructions stood | It says to coordinate again, or to cancel first |
| `ID_CONFLICT` said to take a new id "for another trade", also when only the kind of instruction or the sealing key differed | It says to ask for the outcome first |

`GetTrade` could instead have given the last attempt's outcome under `t3` (argued). That is the better answer, but updates and receipts would
still say `t3~1`, so it belongs with giving an instruction one id everywhere. Until then `UNKNOWN` is safe: a client that obeys it sends the same id again.

## An instruction that had just lapsed

It could not be given again for 10 s, because the second had the first one's once-tag, and the sequencer dropped it.

| the tag also names | | |
| --- | --- | --- |
| the instruction's own expiry | argued | Rivals with different expiries would both be sequenced. One that came after the commit would be filed, and make the true retry a conflict |
| **the expiry of the lapsed one that it follows** | built at `a8a3a0f` | Chosen. Rivals follow the same one, and so still share a tag |

I first missed that pruning could take the lapsed row away within those 10 s, if a node keeps only seconds of history. It now stays that long.

## A hostile host that uses one id twice

I looked for a way in which this breaks a guarantee for honest parties, and found none.

- An honest node gives an id to the first request that it can verify. It rejects any later one, and shows nothing of it.
- A commit needs the approval of every party's node. So for every honest party to it, the commit is that first request, and all of them show it.
- No honest party pays twice: its node approves one request under an id, and releases an attempt only once all earlier ones have aborted.

What came closest was a hostile coordinator that showed one group of sides a commit, and the other group an abort, under one id. That is the split which
[`sides`](binding-the-sides.md) now rules out. What is left is two trades with one id, no honest node in common, and an outcome each. To stop that too, some node
would have to remember every id for ever, and check it against a header that it may not read (argued).

The tests are in `simulator/tests/hostile/answers.rs` and `sides.rs`: `cargo test --workspace --test hostile -- answers:: uses_twice`.
