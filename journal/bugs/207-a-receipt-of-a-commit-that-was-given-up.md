# 207: the receipt of a commit that was given up still verified

**How it showed.** After `resume-log`, one id had two receipts with different terms, and `verify` accepted both with public keys that were fetched afterwards.

**Cause.** The public keys said nothing of abandoned history, and the signatures in such a receipt are genuine.

**Fix.** The public keys list the abandoned ranges (`PublicKeys.abandoned`), and `Receipt::verify` refuses a trade that was requested or committed in one.

**Test.** `the_receipt_of_a_commit_that_was_given_up_does_not_verify` in `harbourline/tests/recovery/lost_majority.rs`.

**Cost.** One more field in the API. A file of keys from before the resumption cannot know of it, so a reader must fetch the file afresh.

**With the fix taken out.** The test fails when `verify` passes over the ranges.
