# 411: a grantee that could only give measured the grantor's holdings

**How it showed.** A client with nothing but the right to receive found which lots the grantor held, and with a large limit its exact balance, from the codes of trades that could never commit.

**What caused it.** The receiver's node rejected a trade for which it had no room with `BALANCE_OVERFLOW` or `LOT_LABEL_TAKEN`. It cannot know whether the sender can pay, and its vote often came before the issuer's.

**How it was fixed.** Any rejection would tell as much, so the receiver's node now abstains, also when such a trade has waited for room in vain (`participant/src/core/reserve.rs`). The issuer's node stores the same account. It gives the code,
after it has found that the senders can pay, and only if the receiver's mandate covers the trade. The receiver's node still says it at once where the submitter is the receiver or the issuer,
where the receiver has instructed the very legs, and where it hosts the issuer itself.

**Which tests show it.** `a_giver_that_cannot_pay_is_told_the_same_whatever_the_receiver_holds` in `simulator/tests/hostile/receivers.rs`, with the issuer's node running and paused. The test after it shows that an honest overflow keeps its code.

**What it cost.** A stored flight has one more stance. The issuer's node reads each receiver's holding when it votes. A grantee's trade that fits alone, but not after those in flight before it, now times out where it was rejected.

**What the fix missed.** A probe that fitted held the receiver's room until the issuer's node had rejected it, and the wait of other payments could be timed. That is [bug 480](480-a-giver-timed-the-receivers-room.md).

**With the fix taken out.** The first test fails when the receiver's node does not abstain.
