# 3944: a priority that two holds had passed was rejected

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** At a quota, two holds followed a priority, which then got `REFE`.

**The cause.** Since 2409 any number could pass, but a priority was tied again only after exactly one change.

**The fix.** It is also tied again if there have been no more changes than requests that passed it (3942).

**Which test shows it.** `a_priority_that_two_holds_have_passed_takes_effect`. That passed without the fix too, probably as its priority is tied only after both holds. `a_priority_is_tied_again_after_as_many_changes_as_have_passed_it` tests the rule itself, and failed without it.

**What it cost.** Nothing more than 3942.
