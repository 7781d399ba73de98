# 4493: a node of format 5 tells no gateway of a lost hold

**Who found it.** It was left by the fix of [3632](3632-a-lost-instruction-forgot-a-hold-that-the-gateway-had-not-read.md), and a model-run test of such remainders showed it.

**How it shows.** A desk held a sale at a node of format 5 while its gateway was stopped, and the ledger gave up both. The same sese.023 then settled. A replica of this build that lacks the record was not tried.

**The cause.** Only this build says with `UNKNOWN_OFFER` that it has a copy of a lost hold.

**The fix.** `resume-log` now raises the ledger to format 7 as it does the [freezing](../freezing-after-a-resumption.md), so an earlier build stops at that entry.

**Which test shows it.** The script of [4482](4482-a-build-that-is-put-back-ignores-a-deferred-hold.md).
