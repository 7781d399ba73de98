# 9200: a coordination that had ended its id was told of a conflict

**Who found it.** The short form of the outside check, by its rule I12, once and on a starved machine.

**How it showed.** A coordinator sent two coordinations under one id at once, one with a settle-by time and one with an expiry. The second found all sides there, and went
straight to the log as a request. The first was sequenced a microsecond before it. The request aborted, which ended the id for everybody. Yet its call got `ID_CONFLICT`, which says that it changed nothing. No money moved.

**The cause.** A request needs no record of a coordination, so the call took whatever record it found for its own, and compared deadlines with that. A rival with other sides
drew the error even earlier, while the request was still on its way. [7300](7300-a-cancelled-coordination-was-told-of-a-mismatch.md) came of the same short cut.

**The fix.** The call remembers that it has sent a request. While that is on its way or in the log, only its outcome answers the call, or the coordinator's cancellation.
Leaving the short cut out would end both bugs, but costs each such trade a trip through the log. Comparing no deadline once any attempt is in flight would be simpler too, but lets a repeat with another expiry pass for the first call.

**Which test shows it.** `a_coordination_whose_only_attempt_a_rival_overtakes_gets_that_attempts_outcome`.
