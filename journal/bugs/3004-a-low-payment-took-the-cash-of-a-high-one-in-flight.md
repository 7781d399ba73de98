# 3004: a low payment took the cash of a high one in flight

**Who found it.** An independent test of the participant's core.

**How it showed.** A low attempt queued behind a high one that timed out, and then took its cash.

**The cause.** An instruction in flight collected nothing.

**The fix.** From format 6 it goes on collecting. A vote counts its reservation and its need once, so a low payment that fits beside it still settles.

**Which test shows it.** `a_high_priority_in_flight_keeps_what_it_needs_and_no_more`. We have not seen this fail without the fix.

**What it cost.** When funds are tight, a vote reads the instructions of the account's undecided requests.
