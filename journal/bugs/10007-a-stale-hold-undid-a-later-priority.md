# 10007: a stale hold with a priority undid a later priority

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** An amendment with a hold, a low priority and an old `as_of` succeeded, and replaced a later high priority.

**The cause.** The node dropped the `as_of` of any hold without a deadline. [3700](3700-a-late-hold-that-also-extended-undid-an-earlier-deadline.md) had accepted that, but the manual promised `ID_CONFLICT`.

**The fix.** Only a hold that changes nothing else passes whatever its caller had seen. One with a priority is judged by its `as_of`, and the three libraries give it one. The gateway, which orders its own changes, sends such a hold again if it has crossed one of them.

| option | why not |
| --- | --- |
| Put the hold on, and pass over the priority | The call would succeed with half of its work done, or fail after it had changed something |
| Refuse a raw call that has neither `as_of` nor `if_revision` | The manual has allowed it, and a program whose hold is refused may see its trade settle. Such a call still replaces any priority, as it asks |

**What it cost.** A library reads the offset before a hold that has a priority, and that hold can get `ID_CONFLICT`. No format changed.

**Which tests show it.** The script 10007, and `a_late_hold_with_a_priority_does_not_undo_a_later_priority`. The libraries' and the gateway's parts have no test of their own.
