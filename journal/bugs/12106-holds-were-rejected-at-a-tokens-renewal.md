# 12106: holds were rejected at a token's renewal

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** Up to 1,021 holds of 8,000 were rejected with `SAFE` as the gateway's token ran out.

**The cause.** `check_account` took any failed read for a wrong account.

**The fix.** The problem is passed on, since the fix of [10414](10414-a-txid-was-accepted-again-for-another-account.md), so the task waits for the renewed token.

The script then still failed in 2 runs of 11, with one or two holds rejected as `INVALID_NAME`. That was the node's: a token that ran out between two checks of one read of an offer passed for one that may not read.
It got the revision alone, which the client could not parse. The node now answers `UNAUTHENTICATED`.

**Which test shows it.** Only the script, since both need a token to run out in mid-call.

**What it cost.** Nothing. Each renewal still begins a new session, so with tokens of two seconds on a starved machine the holds once took over a minute.
