# 3462: a suspended replica granted over a later revocation

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A grant and a release reached a replica whose machine then stood still for 2 s. They undid a revocation and a hold that its twin had confirmed meanwhile.

**The cause.** The node dated a call by what it read later, less the call's age. That is too late by any time which its clock has missed.

**The fix.** The call is dated no later than dead reckoning gave at its arrival. A clock that stands still only makes that earlier.

**Which test shows it.** `a_call_gives_way_to_what_came_while_its_node_s_clock_stood_still`. It was written with the fix, and only the script was run without that.

**What it cost.** A replica that has just woken may give a false `ID_CONFLICT`. Both datings are too late only if the ledger's time has stalled just before the call and the node's clock just after it (argued).
