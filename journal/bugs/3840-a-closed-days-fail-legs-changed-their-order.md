# 3840: a closed day's fail legs changed their order

**Who found it.** A lead of an independent, model-run test.

**How it showed.** A fail with several legs had them in one order, and in another once the trade had settled.

**The cause.** An open instruction shows its legs as they were given, and a settled one as the trade has them.

**The fix.** A statement sorts the legs of each instruction that it lists.

**Which test shows it.** `a_closed_days_fail_keeps_the_order_of_its_legs_when_it_settles`. It was not run without the fix.

**What it cost.** Nothing.
