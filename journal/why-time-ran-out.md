# One rule for why time ran out

**The problem.** Each path guessed for itself whether overload had kept something from settling. Offers never asked ([10600](bugs/10600-offers-never-named-overload.md)), nor did a side that is to fail at once ([10609](bugs/10609-a-side-without-a-settle-by-time-never-named-overload.md)),
and the test of the hours lay apart from the rest ([10201](bugs/10201-overload-was-blamed-for-a-trade-outside-its-hours.md)).

**The decision.** `participant/src/overload/endings.rs` decides every end that is stored. An instruction and an offer both come to `was_overloaded`, with the nodes that they need, since when they have waited, and their deadline. Both must also be within their hours, funded, and neither held nor barred.
A call that never reached the log still goes by `missed`, since nothing is known of it. [The rule itself](reporting-overload-in-time.md#the-rule-in-full) has not changed otherwise.

The options were argued from the code, and none was timed.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Which nodes does a side need that is to fail at once? | They are worked out from its legs at its end | Storing them, as for one that waits. Every such trade would pay for it, and nearly all settle |
| What does a reader show between the deadline and the core's step? | That it is still open, if any member's overload could count. It has only the row | `EXPIRED`, which the core might then contradict |
| Does an offer get a made-up instruction, so that there is one entry? | No. It shares the tests | It has no attempts, place or obstacles, so most of that rule would be dead for it |

A later test read that a freeze by a resumed log was not among the causes that rule overload out. From format 8 it is.

**What it does not mend.** A node that is too starved to report looks like one that is paused ([941](bugs/941-expiry-is-said-on-a-starved-machine.md)). We made no new attempt at that, or at its converse.
