# 4483: a bare release that is delayed lifts a later hold

**Who found it.** It was left by the fix of [2450](2450-a-release-that-was-given-up-lifted-a-later-hold.md), and a model-run test of such remainders showed it.

**How it shows.** A release with no `if_revision` was delayed between its client and the node. A hold was confirmed meanwhile, and the payment then settled. A grant without `as_of` was not tried.

**The cause.** A node reckons a call's start from its arrival, and nothing in such a request says when it was made.

**The fix.** Such a request is refused, by [the rule for changes](../judging-a-change.md). A grant without `as_of` is taken only where it can undo nothing.

**Which tests show it.** `a_release_that_says_nothing_of_what_its_caller_saw_lifts_no_hold`, `a_bare_grant_is_taken_only_if_its_mandate_has_never_existed_or_is_just_so`, and its script.
