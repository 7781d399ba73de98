# 4484: a node of format 5 passes over a library's as_of

**Who found it.** It was left by the fix of [2012](2012-lowering-a-mandate-brought-back-a-revoked-one.md), and a model-run test of such remainders showed it.

**How it shows.** The Python client's grant was delayed on its way to a node of format 5. It undid a revocation that was confirmed meanwhile, and the grantee took the cash. A repeat under a `change_id` was not tried.

**The cause.** That release does not know the field.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
