# 1201. A trade shows as aborted at some sides, and as expired at its coordinator

**This is open.** Nothing moves, and every party's state is final. But the parties of one id are told different ends, which the checker counts as a breach.

**Found** by the simulator, in 1 of 1,000 seeds: 72000000513, on the change `3ac97353` before its last rebase. The checker said that a party "was shown t20, which no node had taken".

**What the nodes showed.** The trade issues one lot's label twice, so its attempt aborted with `LOT_LABEL_TAKEN`, which is final. Two members published that as the id's outcome.
The coordination had expired with no attempt counted, so it had ended while its attempt was on its way to the log. Two sides had run out of time by then too, so a shared expiry is the likely cause.
`has_coordination_ended` then keeps the coordinator's node from publishing an outcome, since it may already have said `REFUSED`. The other nodes cannot know of that.

It takes an abort that is final, and a coordination that ends in those milliseconds. By reading, a cancellation or a hundredth attempt could do the same, and no date, hold or priority is needed.

**A fix that was not tried.** A node could publish a final abort of an attempt only if the verdict says that the coordinator's node had counted it. The mediator would then have to wait for that one vote.
