# 3606: an amendment conflicts with one that was answered before it

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A raw amendment without `if_revision`, at a replica 40 ms from the sequencers, got `ID_CONFLICT` just after its twin had answered another.

**The cause.** A replica can date a call only to within its round trip to the log, and takes a change in that span for a later one.

**The fix.** The soundings now bound the call's start from both sides. If the other change lies between the bounds, an earlier deadline is taken, since it undoes no
hold and gives no consent. Anything else still gets `ID_CONFLICT`, whose message no longer says that the other came later.

**What that left.** An earlier deadline could pass a change that came up to one round trip after its call, and a raw release, extension or priority in that span was refused. The replica sees the same if the other change came just before the call and its way
down is slow, or just after and its way up is.

**The second fix.** The soundings are gone. A request says what its caller saw, and [the rule for changes](../judging-a-change.md) goes by that.

**Which tests show it.** `a_deadline_passes_the_change_that_its_caller_saw_and_not_one_a_microsecond_later`, and its script, which now gives the offset of the last answer.
