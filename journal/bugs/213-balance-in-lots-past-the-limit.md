# 213: a balance in lots passed 2^63, and from 2^64 was shown wrong

**How it showed.** Three lots of 2^63 - 1 were issued to one party. All committed, and `GetBalances` gave 2^64 - 1.

**What caused it.** The room that a trade reserves at a receiver counted only legs by amount, and the answer was clamped to 64 bits.

**How it was fixed.** The room is now for the whole balance, lots included (`participant/src/core/needs.rs`). The issuer's node checks it too, which came with [411](411-a-giver-measures-the-receiver.md).
If a hostile or robbed receiver has approved its way past 2^64 all the same, `GetBalances` fails and says to list the contracts.

**Which test shows it.** `lots_count_towards_the_largest_balance_and_make_room_when_they_leave` in `simulator/tests/hostile/receivers.rs`.
`an_issuer_survives_a_holder_that_accepts_more_than_any_balance` demanded the clamped answer, and now demands the error and the true contracts.

**What it cost.** A leg that moves a lot joins one more queue at its receiver's node.

**With the fix taken out.** The first test fails when lots are not counted, and the second when the answer is clamped.
