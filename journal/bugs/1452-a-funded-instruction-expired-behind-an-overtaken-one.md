# 1452: a funded instruction expired behind an overtaken one

**How it showed.** [A reading](../reviews/review-where-the-last-changes-meet.md) found it, and the simulator's stage confirmed it. A delivery was given with one second to settle, and its funds came at once. It expired with those funds unused.

**The cause.** The fix of [1440](1440-small-deliveries-starved-a-large-one.md) holds latecomers for up to 1.5 s. One that the balance covered when it was filed waited for at most half of its time, because its next look was due then.
One that was short at first has a row in the waitlist and no such look, so it waited until the precedence ended, whatever its deadline. Neither kind allowed for the day's cut-off.

| option | verdict |
| --- | --- |
| End the precedence when any latecomer is pressed (argued). | One such instruction would let all the others in, and the large one would starve again. |
| Never hold one that has little time (argued). | Deliveries with three seconds are the ones that starved the large one. |
| **Let each latecomer in once half of its own time has gone** (built). | It is the rule that the other kind already had. |

**The fix.** One function gives that moment for both kinds. It goes by the earliest deadline that the node has heard of, or by the cut-off if that is sooner. No stored form and no vote changed.

**Which test shows it.** `a_funded_delivery_does_not_run_out_of_time_behind_an_overtaken_one`, in `simulator/tests/deliveries.rs`, failed before. No test stages the cut-off.
