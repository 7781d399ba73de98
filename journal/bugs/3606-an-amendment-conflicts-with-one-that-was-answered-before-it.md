# 3606: an amendment conflicts with one that was answered before it

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A raw amendment without `if_revision`, at a replica 40 ms from the sequencers, got `ID_CONFLICT` just after its twin had answered another.

**The cause.** A replica can date a call only to within its round trip to the log, and takes a change in that span for a later one.

**The fix.** The soundings now bound the call's start from both sides. If the other change lies between the bounds, an earlier deadline is taken, since it undoes no
hold and gives no consent. Anything else still gets `ID_CONFLICT`, whose message no longer says that the other came later.

**Which test shows it.** `only_an_earlier_deadline_passes_a_change_that_may_have_come_before_its_call` failed without the fix.

**What it cost.** An earlier deadline can pass a change that came up to one round trip after its call.

**What is left.** A raw release, extension or priority in that span is refused. The replica sees the same if the other change came just before the call and its way
down is slow, or just after and its way up is. Taking it for an earlier one would let a release lift a later hold. The libraries give `if_revision`, and are not affected.
