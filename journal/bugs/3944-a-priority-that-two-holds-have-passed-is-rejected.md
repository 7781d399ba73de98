# 3944: a priority that two holds had passed was rejected

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** At a quota, two holds followed a priority, which then got `REFE`.

**The cause.** Since 2409 any number could pass, but a priority was tied again only after exactly one change.

**The fix.** It is also tied again if there have been no more changes than requests that passed it (3942).

**Which test shows it.** `a_priority_that_two_holds_have_passed_takes_effect`. Only the script was run without the fix. It was broken in the independent test, but held in the one later run, so the fix is unproved.

**What it cost.** Nothing more than 3942.
