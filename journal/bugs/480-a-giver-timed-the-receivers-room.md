# Bug 480: a grantee that could only give still measured the grantor's holdings, by timing

**How it showed.** The journal of [bug 411](411-a-giver-measures-the-receiver.md) suspected it, and a test then showed it. A grantee sent a probe that it could not pay for, and directly behind it a gift of 1.
The receiver's node approved the gift at once, unless the probe fitted and left no room for it. Then the gift committed a round later, which its offset shows. With a limit near 2^63, that gives the exact balance, and whether a lot is held.

**The cause.** A probe stood in the receiver's queue only if it fitted, and the queue's supply was 2^63 less the balance. So who waited depended on the balance.

**The fix.** A flight on which the node abstains at once still joins its queues (`participant/src/core/reserve.rs`). In the queue for room, supply and needs count only up to 2^62 (`Resource::capped`). So at any balance up to 2^62,
a trade waits for room exactly if it and those before it would bring that much, whether or not they fit. A larger need is granted alone, and is then compared with the true room.

**The tests.** `whether_a_gift_waits_behind_a_probe_does_not_depend_on_what_the_receiver_holds` in `crates/simulator/tests/hostile/receivers.rs` fails without the fix. The test after it shows that such payments still cannot overflow together.

**The cost.** Trades that together bring one account 2^62 or more wait for each other. A gift that does not fit holds up later payments to that account until the issuer's node has rejected it, as one that just fitted did before.
That changes when a node votes, so it belongs to format version 3. A balance above 2^62 can still be timed: a node cannot approve payments to a nearly full account side by side, as they would overflow together.

**A second reader** went through the queues across a restart, a stolen commit, and a supply that falls while a large payment waits. That was by reading, and found no overflow, and no wait that depends on a balance of up to 2^62.
