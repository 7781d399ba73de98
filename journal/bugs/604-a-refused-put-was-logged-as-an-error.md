# 604: an object server logged a routine refusal as an error

**How it showed.** In the scenario *metrics-count-truly*, an object server that had just started logged an error with no message and no code, though nothing had failed.

**What caused it.** Since the fix of [bug 745](745-a-put-was-repeated.md), the server refuses a put over an object that is newer than the request, and the node asks again. The library `s3s` logs each such answer as an error.

**How it was fixed.** That library's own line is turned off. The server logs each real failure itself.

**Which test shows it.** `a_refusal_that_a_node_cures_by_asking_again_is_not_logged_as_an_error` in `harbourline/src/logging.rs` failed without the fix.

**What it cost.** Nothing.
