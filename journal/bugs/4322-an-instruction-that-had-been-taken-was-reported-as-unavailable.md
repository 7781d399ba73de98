# 4322: an instruction that had been taken was reported as unavailable

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** With a token that may act but not read, `instruct` and `coordinate` with `--settle-within` took effect, and failed with `UNAVAILABLE` at every repeat.

**The cause.** The command reads the status afterwards, and took a denial of that for an outage.

**The fix.** It then prints the answer that the change itself got, as it does under `--no-wait`.

**Which test shows it.** `a_token_that_may_only_act_is_told_that_its_instruction_was_taken`.

**The cost.** None.
