# 4492: an issuer reserves funds until it is told of an expiry

**Who found it.** It was left by the fix of [3737](3737-an-issuer-reserved-funds-after-an-earlier-deadline.md), and a model-run test of such remainders showed it.

**How it shows.** A side gave an earlier deadline, and its node was paused. After that deadline the issuer approved a hostile coordinator's attempt.

**The cause.** The issuer hears only of the expiry, from the side's node. Nothing commits without that node's vote.

**This bug is open.** No further fix has been tried.

**Which test shows it.** `nor_does_it_while_the_sides_node_is_away`, which is expected to fail. It was not run on real processes.
