# 2456: a token's quota blocked a hold

**Who found it.** An independent, model-run test of the clients.

**How it showed.** While one program handed in a file at the pace of its quota, the party's holds, cancellations and revocations got `QUOTA_EXCEEDED`, and a payment settled.

**The cause.** They shared the caller's buckets with its new work.

**The fix.** They have buckets of their own, at the same rates. A library that is refused the clock sends its revocation without an expiry, and the node chooses one. Exempting them altogether would let one customer use up its member's overdraft (argued).

**Which test shows it.** `a_token_that_has_used_up_its_quota_takes_all_back` in `harbourline/tests/api/retractions.rs`, and a test of the revocation in Python and in Java.

**What it cost.** A token can now put twice its `bytes_per_s` into the log.
