# 4207: an import of many issuers never ended under a quota

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** With a burst of 20 calls, an import for ten issuers had not ended after 45 s.

**The cause.** The fix of 4024 read all issuers' accounts again whenever the quota refused one page.

**The fix.** Only the refused issuer's accounts are read again.

**Which test shows it.** Its script alone.

**The cost.** None. One issuer with more pages than the burst has calls would still not get on.

**Known issues that it leaves:** [4499](4499-an-import-for-one-large-issuer-hangs-under-a-tokens-quota.md).
