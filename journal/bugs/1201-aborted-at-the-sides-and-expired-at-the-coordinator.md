# 1201. A trade shows as aborted at some sides, and as expired at its coordinator

Nothing moved, and every party's state was final. But the parties of one id were told different ends, which the checker counts as a breach.

**Found** by the simulator, in 1 of 1,000 seeds: 72000000513, on the change `3ac97353` before its last rebase. The checker said that a party "was shown t20, which no node had taken".

**What the nodes showed.** The trade issues one lot's label twice, so its attempt aborted with `LOT_LABEL_TAKEN`, which is final. Two members published that as the id's outcome.
The coordination had expired with no attempt counted, so it had ended while its attempt was on its way to the log. Two sides had run out of time by then too, so a shared expiry is the likely cause.
`has_coordination_ended` then keeps the coordinator's node from publishing an outcome, since it may already have said `REFUSED`. The other nodes cannot know of that.

It takes an abort that is final, and a coordination that ends in those milliseconds. By reading, a cancellation or a hundredth attempt could do the same, and no date, hold or priority is needed.

**The fix** is one rule in the mediator's tally. A taken label in an attempt that waits becomes the verdict only once the coordinator's node has voted. If its coordination has ended, that node rejects
for another reason, which aborts the attempt without ending the id. The mediator cannot tell such an attempt from any other trade, so the vote has a reason of its own, from format 5 on.

| other option | why not |
| --- | --- |
| The coordinator's node publishes the abort too. | It may have said `REFUSED`, which is final ([bug 295](295-refused-and-then-aborted.md)). |
| A taken label is never final. | The manual promises `ABORTED`, and the parties would wait for a hundred attempts. |
| The mediator awaits the sender after every taken label. | Under mandates the sender's node may abstain for a receiver, and the timeout would show that the receiver has the lot. |

**The test** is `a_taken_label_is_no_outcome_at_the_sides_once_the_coordination_has_expired`, in `simulator/tests/waiting.rs`. The seed no longer met the race, even before the fix.

**What is left.** A ledger of format 4 behaves as before. So does a hundredth attempt whose coordination ends while it is on its way to the log.
