# 2412: cash with another name moved unreported

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A payment in `EURC` brought neither a camt.054 nor `NSNT`, and statements listed it as a security.

**The cause.** Cash was told from securities by whether ISO can name it.

**The fix.** Its kind decides, so its messages are replaced by `NSNT`, as the manual says.

**Which test shows it.** `cash_whose_name_is_no_currency_is_reported_as_not_sent`.

**What it cost.** Such cash is no longer in semt.002 or semt.017.
