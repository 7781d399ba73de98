# 12902: the first lifting after the upgrade stops every low payment

**Who found it.** An independent test of the second fixes of format 8. `4aa0a143` caused it. That stays, since the five bugs that it mended took less to reach.

**How it shows.** With 40,000 open instructions from format 7, an idle account is opened. A funded low payment with 3 s to settle expires.

**The cause.** Any first lifting walks the whole book for rows that format 7 had barred, and all low payments give way meanwhile.

**The fix.** The node lists those rows right after the upgrade, and tells the core when it has. A later lifting is like any other. [The design](../an-unwoken-claim-has-no-place.md) has the options and the cost.

**Which tests show it.** `once_all_is_listed_the_first_lifting_holds_up_no_other_payment`, and its script.
