# Reading one trade with fresh eyes

**The commit's steps read well. What sent a newcomer back and forth was words with two meanings, and code filed by the
day on which it was written.** Reshaped in `e48b8ae`, `dacd7dc`, `6255602` and `997d027`.

We began at the README, left this journal shut, and followed a sealed trade and then an instruction with a settle-by time.

## What tripped the reader

| where | what was done |
| --- | --- |
| `Desk::receipt` was not the receipt, but said when a change of mandates took effect | That has a *tag*, and `receipt` is the receipt |
| The client's `settle_by` took an expiry, and had nothing to do with `Term::SettleBy` | It is `settle_with_expiry` |
| In one crate, `Shared`, `Part`, `Entry`, `Listing` and `release` each meant two things. `Terms` was a hash and `Term` a time. `Seams` said nothing | `SharedLegs`, `LocalTrade`, `StoredUpdate`, `Appointment`, `InstructionQuery`, `unreserve`, `TermsHash`, `TreeProof` |
| A verdict was read in `core.rs` and applied in `apply.rs`, with the registry's changes in between | `core/step.rs` sends each kind of message to one file |
| "One id, one outcome" was half in `errand.rs`, among sealing and notices, and half among the listings of instructions | `desk/standing.rs`, `request.rs` and `notices.rs` |
| The API's methods were in four files, with three ways to size a page and two to notice that the log stands still | `node/service/` has a file for each subject, and there is one way to do each |
| `reader.rs` started threads, restarted the store, and also held the loop that every trade passes | The loop is `node/feed.rs` |
| The participant's tables got their one-letter tags from several people at once, and nothing compared them | A test does. None clashed |
| The protocol page said that a node looks at the paces before it seals anything | That is so only for sealed trades and instructions, and it now says so |

## That nothing changed

`harbourline simulate --seeds 60` gives the digest `6bb9e0aa` both at `fc2270c` and after the last of these commits, and the same narration
byte for byte. CPU time on a busy machine first looked worse in three pairs of three, and then went either way in six more. So we counted
instructions, with `valgrind --tool=cachegrind` on ten seeds of a test build: 12,017 million before, and 12,014 million after.
That covers the cores and the desk. The shell has the API's tests, and was not timed.

One of those failed: after a restart, the test of an altered contract found no difference. Both nodes' logs showed the alarm. The test had waited only
for *some* comparison, and the cash's came before the bond's. It now waits for every account (`a714bff`), which also keeps its last check from passing unseen.

## Left as it is

- Three caches forget by generations, by hand: channel keys, decoded rows and the door's refusals. A library's LRU would read better,
  but they are on every trade's path, and we did not measure one.
- `seal::open` and a receipt's `Excerpt` each rebuild a root, in ten lines. The first is on every trade's path, and makes checks of its own as it goes.
- `core/whereabouts.rs` serves only the desk, but moving it would open a flight's fields to the whole crate.
- *Envelope*, *part*, *message* and *notice* are still four words for nearby things, and *tag* is both a code that authenticates and a mark against repeats.
