# 416: whoever was on the path could pretend that a backup was stored

**How it showed.** SECURITY.md admitted it. In a test, a relay that spoiled a put and answered `200 OK` itself was believed. The log is pruned on the
strength of that answer, so the next lost disk would have lost the member. Such a relay could also alter a listing, or say that an object was missing.

**The cause.** The object server has no TLS, and S3 signs requests but not answers.

**The fix.** A node adds a fresh challenge to each request. The server returns a hash, keyed by the tenant's secret, of the challenge, the request's
signature and range, and the answer's status, range and body (`shell/src/objects/proof.rs`). Without a good one the node takes the answer for a failure.
`init` and `govern admit` turn this on with `proves_answers` in each `node.toml` that names an object server. TLS was the rival. It lost because
the server's port would no longer have been plain S3.

**The tests.** `a_put_that_never_arrived_is_not_taken_for_stored`, `an_answer_that_was_once_true_is_not_taken_again` and
`no_object_or_listing_is_altered_cut_short_or_said_to_be_missing` all failed with `proves_answers` off.

**The cost.** Each download is hashed once at either end, and a proxy in front of the server must pass on the headers that begin with `harbourline-`.

**What is left.** Whoever is on the path can still repeat a request for a day, though [no deletion takes a later object](423-a-deletion-was-repeated.md). [SECURITY.md](../../SECURITY.md#the-api) says so.
