# 4484: a node of format 5 passes over a library's as_of

**Who found it.** It was left by the fix of [2012](2012-lowering-a-mandate-brought-back-a-revoked-one.md), and a model-run test of such remainders showed it.

**How it shows.** The Python client's grant was delayed on its way to a node of format 5. It undid a revocation that was confirmed meanwhile, and the grantee took the cash. A repeat under a `change_id` was not tried.

**The cause.** That release does not know the field.

**The fix.** A node of format 5 is cut off from a ledger of this build, since [no earlier format trades](../one-format-trades.md), and the libraries no longer leave a field out. Over gRPC that release still passes over what it does not know, so the upgrade guide has nodes replaced before their clients.

**Which test shows it.** `an_upgrade_names_who_is_behind_and_those_are_cut_off_until_they_are_replaced`. Its script could no longer set up, and is deleted.
