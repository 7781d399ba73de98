# Attacking the life cycle of instructions

After [the redesign](../one-kind-of-instruction.md), somebody who had not written it read the participant's core, dossier, diary and desk at `f6eb1ef`,
looking for a wrong answer. It took about twenty minutes, mostly of reading. No real cluster was run. Each row below says whether it was run or only argued.

```sh
cargo test --workspace --test hostile -- asks_again sent_attempts_alone
```

## Found

**A vote rested on a hash of 128 bits.** Before `e85138d` a node compared a request's legs with the instruction's own, and the short hash `Side` only told a
client's retry from a conflict. Since then the hash alone decides whether a side has agreed. A seller often chooses the memo that the buyer instructs. With about
2^64 hashes it can find a memo for "deliver 1,000" and another for "deliver 1" that collide, and the buyer's node would approve paying in full for the second.
That is argued: no collision was computed, so no test shows it, and only the recorded formats hold the width.

| option | cost | |
| --- | --- | --- |
| keep all 256 bits | 16 more bytes in each life, for ever | chosen |
| compare the legs again | one more read and decoding for each side of each instructed trade | argued |
| salt the short hash with the time of filing | nothing, but a guess at that time is worth only some 20 bits | argued |

**A counterparty could spend another node's quota.** An allegement that says "I have not heard from you" makes the node send its own again, with all of its legs
and memos, to every counterparty. The first allegement from a party stands, which was meant to make that happen once. But the sender chooses when its allegement expires,
and can then send another. On the stage, 50 allegements of one leg that each lasted 1 ms drew 50 answers, each with a memo of 4 KiB. An instruction can have 64 such memos,
and a node that is over its [quota](../quotas.md) starts no trades. The hostile party must be one that the instruction names.

| option | | |
| --- | --- | --- |
| a life remembers whose allegements have expired, and does not answer those again | 1 answer in the test. An honest party never instructs an expired id again, so it loses nothing | chosen |
| at most one answer each half second | still grows with the number of instructions, and delays honest answers | argued |
| remember who has been answered | a write for every honest instruction that waits | argued |

## Not broken

| suspicion | why it fails | |
| --- | --- | --- |
| Nodes count attempts separately, so a coordinator can take an issuer to 100 alone, and it shows an abort of an id that then settles | After 99 the issuer shows only the commit. After 100 it keeps the id and rejects every attempt | run |
| A hostile side tells an issuer that an attempt is the only one, and the others that it waits | The coordinator's view says which, and a parcel that differs makes the view malformed, which leaves no trace | argued |
| A request is sequenced between an instruction's time and the pushing of its expiry | Votes look at the time itself, and not at the stored state | argued |
| The leaky bucket dates an expiry before an offset that a stream has passed, or differently where batches end differently | No alarm is set in the past, and the bucket's clock is stored and only rises | argued |
| A twin that has pruned votes differently | The core reads legs only of open instructions, and takes a lapsed contribution for none | argued |
| After a rotation's overlap, a release under retired keys counts as current again, or only at a restarted node | The roster keeps retired keys for ever | argued |
| A release crosses an attempt, and the side and the coordinator disagree on whether it stands | Both compare it with the same request's timestamp | argued |
| A row of a waitlist that is deleted, inserted and deleted between flushes comes back from the disk | The overlay keeps the first write's word on whether the key is new | argued |
| A counterparty on the same node learns of a shortage from an attempt in flight | `whereabouts.rs` shows no vote, and only the party's own queues | argued |
| A stranger's allegement or cancellation changes an instruction | Only the parties that it names are heard | argued |

## Left as it is

- If a thief's keys commit a request that the node had passed over, an instruction that is waiting shows as failed with `ID_CONFLICT`, even if the legs are its own.
  The update and `GetTrade` show the commit, and the alarm is raised. This was read and not run.
- A counterparty that coordinates, and leaves itself out of the sides without instructing, is told that a side is not ready. It is the one bit that [any coordinator learns](../../SECURITY.md).
- Contributions stay until an expiry that their sender chooses, within its quota. They have [since been given an allowance](../instructions-under-overload.md#contributions-that-nobody-asked-for).
