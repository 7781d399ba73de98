# 4462: a passing failure of a hardware token was kept until a restart

**Who found it.** A model's reading of the code.

**How it showed.** A process that had once failed to open a wrapped file never asked the token again. That was not tried on real processes.

**The cause.** Every failure was kept, so that a wrong PIN would not be tried twice.

**The fix.** Only `WRONG_PIN` is kept.

**Which test shows it.** `a_failure_that_spent_no_try_of_the_pin_is_not_kept`.

**The cost.** None.
