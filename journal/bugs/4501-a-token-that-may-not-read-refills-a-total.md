# 4501: a token that may not read refills a total

**Who found it.** It was left by the fix of [4021](4021-lowering-a-mandate-on-the-command-line-prolongs-it.md), and a model-run test of such remainders showed it.

**How it shows.** A total of 100 was used up. A token that may only act granted without a total, and the total was then put back. The grantee took another 100.

**The cause.** That token cannot see the expiry on file, so the command gives a new one.

**The fix.** [The count no longer hangs on the expiry](../a-mandates-count.md), and the node chooses one that a grant leaves out.

**Which tests show it.** `a_count_restarts_after_a_revocation_or_a_lapse_and_not_with_another_expiry`, and its script.
