# 204: a token that ran out hid a trade that had gone out

**How it showed.** `issue` failed with `UNAUTHENTICATED`, "Trying the same again will not help", and did not print its random id. Its first try then committed.

**What caused it.** `settle` passed on whatever its last try met, and the command line named the id only for a problem that a retry can cure. The Python client did the same.

**How it was fixed.** By the `Doubt` of [203](203-not-sent-was-said-after-a-send.md), which lasts through all of `settle`. Retries go by the last try's own problem, so a dead token ends the call, and only then does the error become
`UNAVAILABLE`. The command line adds `--id` with `--expires-at` or `--settle-by`. It also says so if an instruction was taken and the read of its status then fails. In Python, a token function that fails between two tries is treated alike.

**Which test shows it.** `a_token_that_runs_out_between_two_tries_does_not_hide_the_first` in `harbourline/tests/api/doubt.rs`, and `test_after_a_try_that_may_have_gone_out_every_error_says_so` in Python, failed without the fix.
`a_dial_that_fails_leaves_no_doubt` guards the other side in both. The script 204 holds.

**What it cost.** `settle` can now end with a retryable code. The id and the expiry are in the message, and have no fields of their own.
