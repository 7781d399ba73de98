# Offers: one matcher, and ordinary instructions underneath

**The problem.** Two banks that used their own references never matched, since an instruction needs a shared id. When each answered the other's allegement, the trade settled twice.
Either side could cancel a matched trade alone, and 999 bonds of 1,000 delivered nothing. [The manual](../docs/integrate/offers.md) says what was built.

## The choices

| question | option | verdict |
| --- | --- | --- |
| who matches | Both nodes, by the same rule (argued). | A cancellation may reach one node alone, so their books differ, and twins would pair crosswise. |
| | The receiver's node alone (built). | Chosen. The deliverer's offer is an instruction from the start, so its release travels with it and the match costs no round. |
| what an offer is | New states in the instruction's life cycle (argued). | A receiver has no id until it is paired, and an id that has been cancelled stays closed. |
| | A record of its own, which files one instruction after another (built). | Chosen. Dates, holds, priorities, retries, overload and "at most once" are then the instruction's, and no vote is new but that on a part. A fresh match and the remainder of a part are the same step: end one instruction, and file the next. |
| the trade's id | A plain hash of party and reference, as first designed. | References are often consecutive numbers, so the counterparty and the issuers could have found them by trying. |
| | A keyed hash, hashed again with the deliverer's name (built). | Chosen. The second hash keeps a hostile deliverer from choosing an id in the receiver's own space, such as another trade's `.2`. |
| cancelling | The call decides whether the offer has matched, and sends a cancellation or a request (argued). | The match can bind between the call's snapshot and its place in the log. An issuer that had been sent the cancellation would then reject a matched trade for ever. |
| | The call always logs a hold with a flag, and the core decides what that comes to (built). | Chosen. The counterparty's advice is in the same submission, so both nodes decide alike at one offset. Issuers hear later, through the outbox of cancellations. |
| when the receiver shows "pending" | As soon as it is bound (argued). | A cancellation that had reached only the deliverer's node would then undo a match that a client had seen. |
| | Once the deliverer has answered (built). | Chosen. It costs one message, and only for a trade that waits. |
| the book | An index in the store, and a scan for the closest amount (argued). | A scan looks at every staged change, only goes forwards, and crosses the tombstone of every twin that has matched. |
| | One row for all offers of the same terms (argued). | A million twins would be one row of megabytes, rewritten at each match. |
| | A B-tree of intervals, whose pages are rows (built). | Chosen. Each receiver has its own tolerance, so the closest offer that *accepts* an amount may be far away. Among 50,000 prices it is found in at most 20 point reads. |
| near misses | Search the alleged offers at each read (argued). | A page of 1,000 offers would read 16 million rows. |
| | File each alleged offer in seven books, each without one field (built). | Chosen. A near miss is then the same look-up as a match. |
| offers that find no room | Resend all unmatched offers with a back-off, as first designed. | Either a million offers keep the log busy, or a match waits for hours. |
| | The receiver's allegement asks, if its node has dropped anything of that member (built). | Chosen. An offer that matches needs no room. A slow resend remains, after ten minutes and then at four times the age, so that dropped offers come to be shown. |
| when advices are sent | As appointments of the instructions' scheduler (argued). | It holds 16,384, and far-off resends would have crowded out fresh attempts. |
| | Timers in the store, and an outbox (built). | Chosen. |
| how the receiver learns a part's quantity | It opens the deliverer's parcel (argued). | It must know the quantity before that, to see whether it can pay. |
| | The release announces it (built). | Chosen. That is only a hint. Both votes work the legs out from the quantity in the request itself. |

## What it costs

The goal was that a trade by offers costs no more than one by two instructions and a coordination. **That is met for bytes and nearly for the wait of a lone trade, and missed for CPU.**
[offer_cost.rs](../crates/client/examples/offer_cost.rs) drove the README's cluster of 11 nodes, with the two ways in turn. All shared four cores of a very busy machine, so only neighbouring runs compare. CPU is that of all nodes together.

| for each trade, in each run | instructions | offers |
| --- | --- | --- |
| bytes in the log | 2,550 | 2,244 |
| median wait in ms, one at a time | 21.2, 17.6 | 23.6, 17.7 |
| CPU in µs, 128 at once | 1,541, 1,672, 1,876, 1,598, 1,138, 1,278 | 1,872, 2,150, 1,950, 1,657, 1,511, 1,743 |
| median wait in ms in those runs, with the cores full | 129, 130, 144, 108, 87, 112 | 148, 180, 140, 132, 118, 148 |
| with a million unmatched offers in the buyer's books: the wait, one at a time | 22.1 | 23.9 |
| and CPU, 128 at once | 1,817 | 2,173, 2,041 |

So offers take 4% to 36% more CPU, and the gap is no wider with a million open. Those were offers to receive, half of them in one book, at prices that no seller asked. Making one cost 331 to 445 µs
in the first nine runs of 100,000, and 701 µs in the tenth, which is not explained. The node held 600 MB of memory and 354 MB of disk. A million offers to deliver, or a million that are matched and wait, have not been tried.

The profile is flat. By the code, the extra work is the offer's own record and its stream of changes at both nodes, and the seven books of an alleged offer, which are wasted if it matches within milliseconds.
In these runs each offer was also a gRPC call of its own, whereas instructions shared the `Exchange` stream. Offers have since joined that stream, where [the gap is 0 to 10%](direct-calls-and-cold-code.md#offers). Filing the near misses' books later is the next thing to try.

When one side makes 40,000 offers before the other begins, a trade takes 2,904 bytes if that is the receiver, and 3,055 if it is the deliverer. Instructions were not timed in that order.

## What went wrong on the way

- **The design left a hole where the receiver cancels first.** The receiver has claimed the deliverer's id by then, for ever, so "the other is unmatched again" could not be true under that id. The deliverer now takes a new one.
  The same holds if the receiver's time runs out before the match binds, when nothing at all would have told the deliverer.
- **An attempt that was parked for a silent issuer hid the allegement behind it.** Two matching offers would have shown as unmatched, and been cancellable alone, for as long as the issuer was away.
- **"Short for 2 s" cannot be read from the record.** A dated instruction is not assessed again when its funds leave. The timer therefore counts from when the trade is matched, due and not held.
- **A turn for a part promised only the least part, and the release took all.** Every other waiting delivery would have had a turn at the same bonds, and aborted. The turn now promises the whole remainder.
- **The simulator's first 200 seeds found two faults.** An amendment that was sent again said `OVERLOADED` while its first send could still be sequenced (seed 64,000,000,091). And a hostile deliverer that backed out after one part
  made the receiver's offer show as cancelled, though its party had never asked (64,000,000,112).
- **A later run found a sibling of the first.** A change said `NOT_READY` after its barrier had been sent (64,000,000,045 and 147).
- **Beyond 16,384 unmatched deliveries, each match waited half a second.** The receiver asked for the dropped offer only with its delayed allegement, which gave 472 trades a second and a median of 650 ms. It now asks at once.
- **Five more seeds failed for a gap in the simulator.** Its participants never repeated what a lost log had taken back. They now do so in runs with offers.
- **Those seeds settled nothing in parts,** since every desk was well funded. Only the tally showed that.
- **All tests on the stage passed while no real node took any offer.** The service checked a `settle_from` of 0, which means "none", as a date.

## What is not proven

- The exhaustive models do not cover offers. The binding rule rests on the stage's tests of each crossing, and on seeds.
- A request to cancel that reaches only its own node can cross the counterparty's lifting of its own request. One offer is then cancelled, and the other is unmatched again. Nothing settles.
- Runs with offers have no stolen keys.
- Thirteen rules were switched off, one at a time, and the stage's tests caught eleven. They missed the core's check that a reference is new, and its check that an alleged offer names an unused id. [A second reading](reviews/review-offers.md) added tests of those.
- The outside check's rules for offers were written together with the feature. Only its short form has been run with them, and runs that prune history leave them out.
