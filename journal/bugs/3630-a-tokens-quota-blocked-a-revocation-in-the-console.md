# 3630: a token's quota blocked a revocation in the console

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A batch job kept the token at its quota, and a mandate still stood ten seconds after Revoke.

**The cause.** The console first read the clock, which the quota refused.

**The fix.** It then leaves the expiry to the node, as the libraries do.

**Which test shows it.** `a_revocation_does_not_wait_for_the_quota_to_let_it_read_the_clock`, in a real browser.

**What it cost.** Nothing.
