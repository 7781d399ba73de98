# 10412: a statement never ends under a token's quota

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the clients and connectors.

**How it shows.** With 1,500 unsettled trades and a small quota, every run of `statement` ends with `QUOTA_EXCEEDED`.

**The cause.** The command makes a call for each instruction, and does not wait for its quota.

**A likely remedy.** Wait between those calls, or page them.

**Which test shows it.** Its script, which is expected to fail.
