# 3240: a cancelled offer of a lost party stopped its member

**Who found it.** An independent, model-run test of recovery and the operator's tools.

**How it showed.** After `resume-log` had lost a new party, its host never served again.

**The cause.** Since `90a1c952`, a retraction stays owed after any problem. Looking for the offer of an unknown party is one.

**The fix.** A party that the node does not host has nothing to take back.

**Which test shows it.** `a_party_that_was_lost_with_the_log_has_nothing_to_take_back`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** Nothing.
