# 4492: an issuer reserves funds until it is told of an expiry

**Who found it.** It was left by the fix of [3737](3737-an-issuer-reserved-funds-after-an-earlier-deadline.md), and a model-run test of such remainders showed it.

**How it shows.** A side gave an earlier deadline, and its node was paused. After that deadline the issuer approved a hostile coordinator's attempt.

**The cause.** The issuer hears only of the expiry, from the side's node. Nothing commits without that node's vote.

**The fix.** [The side's record](../one-record-for-each-side.md) goes to the issuers with an earlier deadline, in the same message as the amendment, and with every later change. It says how long a release may last. An issuer's row counts as a withdrawal from the deadline until then.

**What is left.** If the issuer's node has no room for that message, the amendment takes effect alone and the record follows, as a cancellation's does.

**Which test shows it.** `nor_does_it_while_the_sides_node_is_away`, and the two tests after it. They were not run on real processes.
