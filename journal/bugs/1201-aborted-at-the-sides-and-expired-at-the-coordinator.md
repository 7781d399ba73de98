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

## The hundredth attempt

That fix left the other abort that was final. `a_hundredth_attempt_is_no_outcome_at_the_sides_once_the_coordination_has_expired` showed it: both sides
had failed with `TIMED_OUT`, and the coordination had expired.

The tally cannot help here, since a timeout has no verdict. So **from format 5 on, no count of attempts gives an id an outcome.** An instruction whose hundredth attempt has aborted
runs out, as if its time were over, and the shared expiry tells any party that has counted fewer. A taken label is now the only abort that ends a waiting trade.

| other option | why not |
| --- | --- |
| The coordination cannot end once its last attempt is ready. | It keeps `ABORTED`, but a cancellation, a shorter time and a shared expiry would each need a delay, for as long as a silent member holds the attempt up. |
| The sides wait for the coordinator's word that the abort is final. | It is a new message for a case that takes 45 minutes of aborts, and a hostile coordinator need not send it. |
| The instruction fails, with no update. | In the race the parties would still show different ends. |

The price is that a caller is told `REFUSED` with `EXPIRED` after 100 attempts, and no longer `ABORTED`. The attempts and their reasons stay in `GetInstruction`.
A gain came with it: a hostile coordinator can no longer end an id at the issuer by sending it 100 attempts alone.

## Format 4

There the mismatch is the released build's own rule. Its log must replay to the same outcomes, and its binary may be put back, so the rule stays until `govern upgrade`.
`an_attempt_that_comes_after_the_coordinators_time_gives_it_no_outcome_after_refused` shows the two ends under format 4.
`an_upgrade_gives_the_same_end_to_the_parties_of_instructions_that_were_open_before_it` runs the same race with an upgrade in the middle, and the side then expires too.
