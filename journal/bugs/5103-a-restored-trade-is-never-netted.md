# 5103: a restored trade was never netted

**Who found it.** A model's study of the participant, on real processes of `1d234e7d`.

**How it showed.** Two banks owed each other the same on a later date. One was suspended and restored. The other held enough at that moment, and then spent it. The ring was never netted, and its stream went on naming the suspension.

**The cause.** After a change to the registry, a node has its core look again at each instruction whose suspensions have changed. Its only notice for that was a turn, which would have taken a funded instruction past the others in its waitlist. So it sent none for those, and counted on their real turn. If the funds went first, that never came. The search for batches and the code of an expiry both read the stored obstacles.

**The fix.** `Recheck` is a notice that is no turn, so it is sent whenever the suspensions differ, and the exception is gone.

| option | finding |
| --- | --- |
| Have the search ask the registry | It mends one reader. The party's stream and the code of an expiry would stay wrong |
| Reassess all at the offset of the change | That walks the whole book in one step, which stalls a large member |
| **A notice that is no turn** | Chosen. It is paced like any other follow-up |

The other stored obstacles that can pass without a notice are funds, a date and the calendar's hours. No rule acts on those as stored: the search and the waitlists ask the holdings and the calendar.

**Which test shows it.** Its script, and `a_ring_nets_after_a_suspension_that_ended_while_a_side_stood_in_line`.
