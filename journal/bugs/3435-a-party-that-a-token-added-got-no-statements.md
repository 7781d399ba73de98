# 3435: a party that a token added got no statements

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** It got the camt.054 of a closed day, and neither that day's statements nor `GAPS`.

**The cause.** Only a party that had been served before got the statements that it had missed.

**The fix.** Every latecomer gets those of the history that the node has.

**Which test shows it.** `a_party_that_a_token_adds_gets_the_statements_that_it_has_missed`.

**What it cost.** Nothing.
