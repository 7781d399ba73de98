# The life of an instruction

> This decision has been replaced by [one kind of instruction](one-kind-of-instruction.md).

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

## What an independent check found

Our tests gave each id one way in. A checker who had not written the code handed one id in by several, on real processes, and
again after the history had gone. It needed no fault at all:

| what happened | why | mended in |
| --- | --- | --- |
| One id paid twice, as `t3~1` and as `t3`: under mandates, or by instructions after pruning | To a vote they were two ids | `90f73d9` |
| A cancelled id settled under mandates | Only an instructed trade looked for cancellations | `3699cf7` |
| A cancelled or expired id settled after pruning | The cancellation was a field of a row that is pruned | `3699cf7` |
| A coordinator that had called both ways was shown *expired* for an id that had paid, and could cancel it | Its state was read off the attempts alone. The first fix made that *failed*, which invites a second payment just as well | `3699cf7` |
| Cancelling what had expired was `TOO_LATE` | We had even written that into a transcript, against our own documents | `3699cf7` |

**A settle-by time or a cancellation now claims the id for that party, in a row that is never pruned.** The options, of which only the last was built:

| option | why not |
| --- | --- |
| Let the sweep leave a tombstone | Twins prune at different times, so a vote would have to find the same in the row and in its tombstone, and a lapsed row can be overwritten |
| Never prune these rows | They hold legs and memos, and each sweep and each start would scan them all |
| Let the trade commit, and show the instruction settled if the legs agree | The legs are pruned, and the answer would change when they are |
| Mark the id as taken for the whole node | A party could then use up another's ids for trades that are none of its business |
| **A claim for each party, written as the log is read** | Chosen. It puts a mark in the row that a trade reads anyway to find duplicates, so only a claimed id costs another read |

The price is a small row for ever for each such instruction, and that a client which uses both ways at once may see neither settle.
The test of a trade that races an attempt had expected *failed* beside a payment. A claim now comes before any attempt, so it was replaced by one
of a trade that races the claim, and one of a hostile coordinator that follows an attempt with a trade.

Two things were the documents' mistake. An instruction without a time that lapses unused may be given again, as any refused send may, though we had
called *expired* final without exception. And `CANCELLED` also ends a call that had been taken, though we had listed it as changing nothing.

From seed 5,000,000,000 on the simulator mixes the ways in. The code from before `3699cf7` fails 24 of the first 41 of those seeds; we did not sort them by cause.
With it, the first 2,700 pass.

## What is left

- When funds cover one of many waiting instructions, all are released, and all but one abort. Counting releases against the
  balance would let one absent counterparty hold up the rest.
- The sides count attempts on their own. If a hostile coordinator shows one to only some, the instruction waits until it expires.
- Many thousands of waiting instructions on one node were never run. The largest test has 300.
