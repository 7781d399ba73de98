# Attacking the fixes

**A reading of the changes since `33de29a` found six faults, all between two features. Five are fixed at `5958e58` and `33fb041`, and the sixth [separately](../no-hidden-mandates.md).**

It covered mandates' rights and totals, revocation, the binding of sides, commits that a thief approved, the registry's deltas, the checks on
times, waiting calls and the hand-over of the lead. Each suspicion was reproduced before anything was changed.

## What was found

| between | what happened | now |
| --- | --- | --- |
| a thief, and a view that hides a leg | A hostile submitter showed a node one of its two legs, and a thief approved both. The node had approved what it saw, so it showed a commit without the payment, 100 EUR against the issuer's 91, and **raised no alarm** | It raises `KEYS_STOLEN` with `is_applied=false`. It still cannot apply a leg that it was never sent |
| a thief, and reservations | An issuer's node approved a transfer whose lot replaced one of the same name, which it had reserved for another trade. That one then committed, and the node **halted**, taking its store for damaged. It takes the keys of the issuer and of the receiver | Any commit that takes what it had not reserved has the queues made afresh |
| a thief, and totals | A forced issue of 60 under a total of 50 was listed as 0 used, which left the whole total | It counts, even beyond the total |
| a replica that lags, and the registry | On real processes, a retry at a replica that had been paused got `UNKNOWN_INSTRUMENT`, which is final, for a trade that its twin **had committed** | The node passes a read barrier first, and says `NOT_READY` if the directory has grown |
| a replica that lags, and the default expiry | It reckoned 30 s from its own old offset, read past that, and said **`REFUSED`** of a trade that its twin had committed | It says `UNAVAILABLE`, or waits for the outcome |
| a thief, and revoking all | A thief sends a mandate to the issuer's node alone. It outlasts the rotation, is in no listing, and "revoke all" misses it. The issuer then approved 100 and rejected 101 for lack of funds, so the grantee can measure the balance | The grantor's node [reads a copy](../no-hidden-mandates.md) of all that an issuer's is told |

## The choices

**How a node learns that it was not shown all of its legs.** Only the mediator knows which leaves a member confirms.

| option | | |
| --- | --- | --- |
| Send the leaves with each verdict | argued | More bytes for every recipient of every trade, which must be hidden from the sequencer |
| Read back its own votes at every commit | argued | A round trip to a sequencer for each trade |
| **Mix the leaves into the commit's tag** | built at `5958e58` | No byte more, and no hash more. If the tag fails, the node checks the signature as before, and then reads back its votes |

**When a call without an expiry may be refused.** An earlier call at the twin can have been given any expiry up to 30 s after the log's true time.

| option | | |
| --- | --- | --- |
| Pass a barrier before choosing the expiry | argued | A round trip before every such trade |
| Never refuse it | argued | A coordination whose sides never come would be retried for ever |
| Go by the node's own clock alone | argued | A replica that lags steadily sees 30 s pass on both clocks |
| **Wait 30 s by that clock, and then pass a barrier** | built at `33fb041` | Only a call that is about to be refused pays. If the expiry passes over 3 s early, it is sent to try again at once |

**Unknown names.** Making the two codes retryable would have clients retry a misspelt name for ever. A barrier costs such a call one round trip, and while the
log cannot be reached it gets a retryable error. Calls share one barrier at a time, or a token that may only read could flood the log.

## What held

These were argued from the code, and not run, unless a test is named.

- **Totals.** Owner and issuer start and keep a budget on the same notices, a draw is settled only against the budget that it came from, and no sum overflows.
- **Revocation.** A send that lost the compare-and-set cannot be sequenced later, since it expires within the window of its tag. Retired keys count for longer than
  a stale replica's notice can be on its way. Pruning touches no mandate. The largest change still fits what a reader will decode.
- **Sides.** A view under mandates cannot carry side leaves. A node with no instruction cannot be made to approve as a host of sides.
- **The assertions on a commit.** A hostile owner can take a balance past 2^64 at the issuer, which counts in 128 bits. A hostile issuer cannot make a lot's name recur at an honest owner.
- **A lying mediator** still halts a node, and still cannot make it apply anything (`halt_on_unapproved_commit`).
- **The registry.** A newcomer replays keys in the log's order, and no member can make it read a change early.
- **The hand-over** ends in an ordinary election, and the head is confirmed by a quorum and not by a lease, so a late invitation costs only time.

## Wrong guesses

- That a thief's commit is always one that the node had not approved. The first two faults both lie in commits that it *had* approved.
- That a paused replica is easily caught refusing on real processes. Our script's waiting connections were closed as the replica woke from 36 s, so that fault was shown on the stage only.

## To run it again

```sh
cargo test --workspace --test hostile thieves::
cargo test --workspace --test hostile lagging::
cargo test --workspace --test governance does_not_deny
```
