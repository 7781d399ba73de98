# 10404: moves between own accounts were rejected for a wait

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** Funded moves that had waited 30 s for a token's quota, or for their node, were rejected with `EXPIRED`, and their `TxId`s were used up.

**The cause.** `Client::settle` fixes an expiry before its first try, and closes the id once that has passed.

**The fix.** The gateway uses `attempt`, which leaves the id free, and tries again for as long as a try ends by missing its own expiry. An id that an earlier release has closed is still rejected.

**Which test shows it.** `a_move_waits_for_a_quota_for_longer_than_one_try_lasts`.

**What it cost.** Nothing. A move that aborts is rejected as before.
