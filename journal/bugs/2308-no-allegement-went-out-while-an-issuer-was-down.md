# 2308: no allegement went out while an issuer was down

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** The coordinator showed a trade as pending, and its counterparty as unmatched, for the whole outage.

**The cause.** A case has one next follow-up, and an attempt comes before an allegement. Parking the attempt parked the case.

**The fix.** A look now reports apart what a silent member blocks, whether an attempt or a release, and goes on to the allegement. The special case for offers is gone.

**Which test shows it.** `a_coordinator_alleges_its_instruction_while_its_attempt_waits_for_a_silent_issuer`.

**What it cost.** The allegements that were owed.
