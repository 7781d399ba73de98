# 2505: a late twin refused a hold

**Who found it.** An independent, model-run test of upgrades.

**How it showed.** One twin still ran the previous release. It answered a hold with `INVALID_REQUEST`, the client never tried the other, and the payment settled.

**The cause.** The libraries took an unknown call for their caller's mistake.

**The fix.** All three try each replica before they say so. The old node cannot be changed, so they go by its words, or by gRPC's `UNIMPLEMENTED`.

**Which test shows it.** `a_call_that_one_replica_does_not_know_goes_to_its_twin` in `harbourline/tests/api/retractions.rs`, and its namesakes in Python and Java.

**What it cost.** A misspelt field in Python's `call` is tried at each replica.
