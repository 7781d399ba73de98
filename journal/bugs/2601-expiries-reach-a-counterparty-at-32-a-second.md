# 2601: expiries reached a counterparty at 32 a second

**Who found it.** An independent, model-run test of size, load and limits, on `85bf3a9d`.

**How it showed.** 5,000 late instructions stayed open for minutes.

**The cause.** A round had 32 expiries, and their return from the log did not bring the next round forward.

**The fix.** It does now, and a round has 256. That allows about 5,000 a second for each member.

**Which test shows it.** `hundreds_of_latecomers_hear_of_their_expiries_within_a_second`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** A member that has no room is offered 256 messages a second in place of 32.
