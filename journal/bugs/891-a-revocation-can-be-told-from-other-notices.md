# Bug 891: the sequencer and the object store can tell that a member revokes or cancels

**[Fixed](#the-fix) while the member has quota and room. The rest is open, though it was [called a limit](../two-limits-with-proofs.md#the-sequencer-can-tell-a-retraction).** It breaks promise P5 as that stood at `544b398`, when SECURITY.md did not list this among what traffic reveals.

**How it shows.** A cancellation or a revocation is an *urgent* submission, and other notices seldom are. Each is also followed by an upload to the object store. So both learn when a member takes something back. Neither learns the party, the grantee, the instrument or the trade.

**What causes it.** The fixes of [404](404-irrevocable-instructions.md) and [415](415-what-was-taken-back-counted-again.md).

**Why it is not fixed.** A member that is over its quota, or whose counterparty has no room, must get its revocations into the log while its grants and instructions are held back. Whichever of the two does the holding back, the sequencer sees which notices pass,
and it can bring that state about whenever it likes. Sending other notices as urgent too would hide nothing then, and would let them use up the room that is kept for revocations. Only cover traffic would hide them, and it would count against the same quota.
Without the lane a counterparty can make a mandate irrevocable, and without the upload a revoked mandate can count again. Both lose money, and are worse.

**A second reading,** by a model that had not written the above, finds that it stands. It tried a lane that every small notice uses while there is room. The sequencer decides when there is none, and what is still sent then is a retraction.

[A later reading](../reviews/review-the-proofs-of-the-limits.md) found that the proof covers only a part. What follows is the fix of the rest.

## The fix

The class was one of four things that told. The upload had already gone, with format 7's freeze.

| what told | now |
| --- | --- |
| `Class::Urgent`, in the log and the archive | The outbox sends an ordinary copy, and keeps the urgent one as a fallback (`stream/src/outbox/fallbacks.rs`) |
| The alternative for the node alone. It never reached the log, but the leader saw a second submission with the same tag | It is only a fallback, and is not sent while the copy may get in |
| Lengths. A revocation was shorter than any grant, and a cancellation, a closure and a hold each had a length of their own | Every kind of change is padded to blocks of 256 bytes (`participant/src/notice/wire.rs`). A quota counts 512 for the least envelope anyway |
| Recipients. Issuers were told only of a cancellation or an earlier deadline | Every new deadline goes to those of a cancellation, with an empty part for whoever has nothing to hear. Both have room for the legs, which only the deadline carries. I first took those for a digest, and a test with 20 legs showed otherwise |

**When the fallback goes.** The reading proposed "while the outbox is empty", and a timer. A busy member's outbox is never empty, so it would have gained nothing, and a timer would tell at every slow commit.
Each reason for which new work can wait is in the leader's status already: quota, a reader's credit, the archive's backlog, and a wait of 25 ms for its turn. So the fallback goes with the first status that shows one.
One fact was missing: that a submission was passed over because a laggard has no spare room. `Status::passed_over` counts those. It leaves out one that has lost to its tag, or every race between twins would tell.

**Promptness.** The outbox writes new work before urgent work, as far as its window goes, so a copy leaves as soon as the urgent one did. With a full window, or any known hindrance, the urgent one goes at once, as before.
If a hindrance begins between two statuses, a retraction is late by one status and a round trip: under 150 ms in the test. Both copies have one tag, so the log takes one.
Nothing goes as a copy while the urgent lane has anything, and an urgent one sends all fallbacks first, so retractions keep their order.

**What still tells.**

- A hindrance, true or feigned. That is the proof's case. A counterparty that lags is one.
- What follows. No trade comes after a cancellation, and only a dummy trade could hide that. So the sequencer can guess, as it can that a trade lacked funds.
- A thread that stands still between a retraction and its alternative, for as long as the first takes to be settled. The second then goes as a copy too.

**Cost.** A later deadline now waits for room at the issuers' nodes, which learn that the member moved some deadline. Changes and expiries take 256 bytes for each party.

**Tests.** Two in `sequencer/src/tests/urgent.rs` record what real outboxes write, and assert the promise and the limit. Three in `simulator/tests/lengths.rs` compare shapes. The bug never had a script.

**What is open** is shown by `a_withdrawal_looks_like_new_work_even_if_its_member_lacks_quota_or_room`, which is expected to fail.
