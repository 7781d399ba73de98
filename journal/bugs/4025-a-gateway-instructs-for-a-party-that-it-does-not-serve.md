# 4025: a gateway instructed for a party that it does not serve

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** With `--all`, and a token that could act for a party but not read it, a sese.023 was accepted. Its cancellation was rejected for a false reason, and it settled without a confirmation.

**The cause.** Only the stream went by the parties that the token may read.

**The fix.** An instruction, release, priority or cancellation for any other is rejected with `SAFE`. A hold is not checked, since nothing may delay it.

**Which test shows it.** `a_party_that_the_token_may_not_read_gets_no_offer` failed without the fix.

**What it cost.** One more read for each party that a session does not know yet.
