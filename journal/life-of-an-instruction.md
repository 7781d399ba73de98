# The life of an instruction

**An instruction with a settle-by time allows no trade. Its own node releases one attempt at a time, as an ordinary
instruction, once it is matched and funded.** Built in `42bf009`, and tested in `32524db`.

## The problem

An instruction was one shot. It sat unseen until a coordinator used it, could not be withdrawn, and died with its trade. A
back office expects it to wait for the counterparty, for funds and for a node, all day, with nobody connected. But one id has
one outcome, so a second try needs a second id, and then something must keep two tries from both paying.

## Who tries again

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| The client library, under new ids | It needs a client that stays up, and two of them can both succeed |
| The coordinator, with parcels that are good for any attempt | It cannot know when funds arrive, so it must poll, and each try is an aborted trade at every party that says who is short. The issuer's node would have to follow every series, or a hostile coordinator could go on locking and probing with the parcels after a settlement |
| **Each side's node, with fresh parcels for each attempt** | Chosen. The one node that knows of the funds decides when. An attempt is an instructed trade like any other, so confirming, voting and applying needed one new check, for cancellations |

At most one attempt commits because a node files the release of `ID~n` only when its own records show all earlier attempts
aborted, and those records are never pruned. The first attempt is `ID~1` rather than `ID`: an application that saw its own id
aborted, with the usual advice to submit afresh, would pay twice. The price is that all sides must agree to give a time.

No state is stored for an instruction beyond a few offsets. It is read off the rows each time, by the code that also decides
what to send. What remembers *when* to look is not stored at all, and runs on the core's thread after a batch, in sequencer
time. So it adds no thread and no timer, and the simulator runs it as it is.

## Cancelling

A cancellation that went to the party's own node alone would be safe, since that node rejects. But the coordinator still has the
parcels, and could have the issuer's node lock the funds once more, and say whether they are there. So the issuers are told too.

Re-instructing under a cancelled id would suit a back office that has made a typing error. We left it out: a late copy of
the first instruction would then need telling from a third, at three nodes, for ever.

## What we got wrong

- **A release lived ten minutes.** Keys that are rotated may stop counting after one. A node that cannot open an attempt does
  not record it, and would wait on `ID~1` while the others had moved to `ID~2`. It now lives as long as the shortest overlap of keys.
- **"Settled" meant that a trade with the attempt's id had committed.** A hostile coordinator can commit anything under that id
  with the party as a mere issuer, or under a mandate. It now takes the hash of the party's own legs. Both were found by reading.
- **A lot named twice** passed the node's look at its funds, and aborted over and over. The simulator's check that nothing
  stays pending without a reason stopped 3 of its first 200 runs, and this was the cause in the one that we read. It also showed that the
  pause between attempts was reported as waiting for others.
- **Six of 5,000 runs failed through the simulator's own back office**, which gave up a cancellation when a lagging twin did not
  know the instruction. A real client passes `min_offset`.

## What the tests found

Seeds 3,000,000,000 to 3,000,004,999 passed, with key rotations, a growing registry and reconciliation in them, 1,954 aborted
attempts, and 624 cancellations that came too late. Five bugs were planted:

| bug | seeds that failed, of 100 | transcripts and hostile tests that failed |
| --- | --- | --- |
| a first attempt that committed is overlooked | 93 | 5 |
| a vote ignores cancellations | 4 | 3 |
| only the party's own node heeds a cancellation | 1 | 2 |
| a node forgets its open instructions when it starts | 7 | 1 |
| funds that arrive wake nothing | 41 | 4 |

## What is left

- When funds cover one of many waiting instructions, all are released, and all but one abort. Counting releases against the
  balance would let one absent counterparty hold up the rest.
- The sides count attempts on their own. If a hostile coordinator shows one to only some, the instruction waits until it expires.
- Many thousands of waiting instructions on one node were never run. The largest test has 300.
