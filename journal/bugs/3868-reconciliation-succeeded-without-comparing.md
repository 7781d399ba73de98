# 3868: `reconciliation` succeeded without comparing

**Who found it.** An independent, model-run comparison of the manual with that of format 4, which found a warning in place of a fix.

**How it showed.** It exited with 0 although no holding had been compared, as for up to an hour after each start.

**The cause.** Only `--require-compared` made that a failure.

**The fix.** That is now the default, and `--allow-uncompared` gives the earlier behaviour. This reverses a choice of [954](954-holdings-not-compared.md), which spared a busy issuer false alarms at the price of a false success. Failing only if nothing at all had been compared was rejected, since a peer that never answers would then go unnoticed.

**Which tests show it.** `a_holding_that_has_not_been_compared_is_listed_as_such_and_counted` demanded the success, and now demands the failure.

**What it cost.** A script that runs while new accounts are opened needs the flag, or must tell `BOOKS_UNCOMPARED` from `BOOKS_DIFFER`.
