# Freezing consent after a resumption

When `resume-log` gives up history, every open instruction, offer and mandate is frozen until its owner gives it again, and every later change must name a random ticket.

## The problem

A resumed log may lack a revocation, a cancellation or a hold that had been confirmed. Since [415](bugs/415-what-was-taken-back-counted-again.md), each node kept a journal of what its parties had taken back, mirrored it to the object store, and made it all again before it voted.
That rebuilt the lost history from copies, and each copy could be missing, stale or differ from a twin's. About thirty scripts in `checks/breaches` came from it, and each fix left a remainder.
Seven were open at the end: [2001](bugs/2001-what-was-taken-back-is-lost-with-every-copy.md), [4223](bugs/4223-a-lost-instruction-forgets-its-cancellation.md), [4473](bugs/4473-with-a-new-state-a-void-release-under-a-new-id-lifts-a-hold.md),
[4482](bugs/4482-a-build-that-is-put-back-ignores-a-deferred-hold.md), [4487](bugs/4487-a-twin-repeats-a-withdrawn-request-to-cancel.md), [4493](bugs/4493-a-node-of-format-5-tells-no-gateway-of-a-lost-hold.md) and [4494](bugs/4494-a-cancelled-trade-is-a-fail-at-a-replica-without-its-record.md).
The journal also cost every day without a disaster: it was synced within the core's step ([5004](bugs/5004-cancellations-made-a-member-with-a-slow-disk-silent.md)).

Two runs can leave the same bytes: one in which a party took something back in the lost time, and one in which it did not. Only the party knows which it was. So the ledger must ask.

## The options

| option | outcome |
| --- | --- |
| Keep repeating from copies, and patch the remainders | 2001 has no fix in that design. Two attempts are in its entry |
| Cancel all consent | A cancelled id is used up, so matched and partly settled business would be destroyed |
| Freeze, without a ticket | A program's retry of its lost `Instruct` is the same bytes as a thaw. The model refutes it |
| Bar the lost ids | Nobody knows them |
| **Freeze, with a ticket** | Chosen. It deleted about 5,100 lines of code and tests, and added about 2,300 |

## How it is built

- **The entry that resumes the log holds a record** (`stream/src/resumption.rs`). Every member reads it, aborts its undecided requests, and goes on in format 7. Earlier builds stop there.
- **The ticket is the new epoch's random id.** A counter would repeat if the first resumption were lost as well.
- **Freezing writes no row.** Consent is frozen if it was last given before the resumption's offset (`participant/src/freeze.rs`). A ledger that has never been resumed reads nothing more.
  Streams must still say that each open thing is frozen. The node does that a page at a time, through notices to itself, so twins tell it at the same offsets. No vote waits for it.
- **The ticket is checked twice.** The API checks it at each step of a call. What the call sends is bound to it as well, so a submission that waited in a link through the halt is passed over.
- **A thaw is a repeat of the first call.** It applies a stated hold, and lifts none. It resets no settled part, and refills no mandate. There is no call that thaws everything, since that would only copy the ledger's stale view back.
- **Nothing fills the ticket in.** The gateway takes it from each message's header, and never from its profile. Otherwise a restart with a new profile would bless its whole inbox.

## What was checked

`models/src/freeze.rs` searches one instruction through two resumptions, with retries that arrive at any time. It holds, and `tests/freeze_rule.rs` refutes eight weakenings. It has no second side, and no timing.
`simulator/tests/freeze.rs` has the cores, and `harbourline/tests/recovery/freeze.rs` real processes.

## What it costs

After `resume-log`, every party must send its open business again, even if nothing was lost. Deadlines run on meanwhile. A lost cancellation no longer comes back: its instruction stays frozen, and is a fail at a close in the lost time.
A ledger that has been resumed goes on spending [3 to 4% of its participants' CPU](reviews/the-end-of-the-known-losses.md#freezing-the-ticket-and-a-mediators-position) on these checks. Any other spends next to nothing.

The repair of [2607](bugs/2607-twins-diverge-and-a-cancelled-offer-settles.md) that compared the journal with the offers went with the journal. It ran at each start under format 6, so only a ledger that goes from format 5 straight to 7 is without it.
What applies the old notices is in `participant/src/legacy/repetitions.rs`, so old logs replay as they did.

## A wrong guess

The entry of 4473 said that no fix exists, since a bank that means a release sends the same bytes as one whose queue repeats it. That was so only because nothing made them differ.
