# 4483: a bare release that is delayed lifts a later hold

**Who found it.** It was left by the fix of [2450](2450-a-release-that-was-given-up-lifted-a-later-hold.md), and a model-run test of such remainders showed it.

**How it shows.** A release with no `if_revision` was delayed between its client and the node. A hold was confirmed meanwhile, and the payment then settled. A grant without `as_of` was not tried.

**The cause.** A node reckons a call's start from its arrival, and nothing in such a request says when it was made.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
