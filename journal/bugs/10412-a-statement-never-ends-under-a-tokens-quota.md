# 10412: a statement never ends under a token's quota

**Who found it.** An independent test of the clients and connectors.

**How it shows.** With 1,500 unsettled trades and a small quota, every run of `statement` ends with `QUOTA_EXCEEDED`.

**The cause.** The command makes a call for each instruction, and does not wait for its quota.

**The fix.** The command reads through a handle whose every read waits for the quota, for up to `--timeout` each. Waiting only around the calls for instructions would have left
the pages, the balances and the names, of which `--all-parties` needs as many as there are parties.

**Which tests show it.** `a_statement_that_needs_more_calls_than_a_tokens_burst_waits_for_the_quota`, and the script.

**What it cost.** Such a statement takes as long as its quota says.
