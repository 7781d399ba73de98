# 2809: feeds that started together ended under repeatable read

**Who found it.** An independent, model-run test that began from public bug reports.

**How it showed.** All but one ended, since a table already existed.

**The cause.** At that level, a transaction that has waited for the lock does not see what its holder has made.

**The fix.** The feed's transactions name their level, `READ COMMITTED`.

**Which test shows it.** `feeds_start_together_whatever_the_default_isolation`.

**What it cost.** Nothing.
