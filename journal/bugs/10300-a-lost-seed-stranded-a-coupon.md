# 10300: a lost seed stranded a coupon, or a bond's principal

**Who found it.** Two independent, model-run tests on real processes: one of custody, and one of the operator's tools (10502).

**How it showed.** A holder gave up an announced seed as the manual says, and traded again. A payment that had fallen due meanwhile was never made, and no call recovered it.

**The cause.** A payment's terms go to the holder once, with its record. That counted as told once the log had it, although it had gone to keys that nobody had.

**The fix.** From format 8, giving keys up has every node tell that member all again, and so does the upgrade for keys that were given up earlier. See [telling a member again](../telling-a-member-again.md).

**What it cost.** Two tables, and a kind of timer. The payment comes 10 s after the keys are given up, at the earliest.

**Which tests show it.** The script 10300, a second that strands a payment under the release of format 7 and then upgrades, and `a_coupon_and_a_principal_that_fell_due_meanwhile_are_paid_once`.

## The mandates

An issuer that gave up a seed had also missed the grants and revocations of that time, so trades under a confirmed mandate aborted with `NO_MANDATE`. The walk now owes it the present state of each mandate in its instruments: the terms, since when the total counts, and whether a resumption has frozen it.

| option | verdict |
| --- | --- |
| Repeat each grant | A total that was renewed meanwhile would stay used up at the issuer, and a frozen mandate would thaw |
| Repeat it after a revocation | The grantor's node files its own copy, so every total would start afresh there, and could be spent twice |
| Have the issuer drop all that it has | Mandates that never changed would stop for 10 s, and its walk would race the grantors' |
| **Send the state, which both nodes file by one rule** | Chosen. At the grantor it changes nothing, unless a thief has sent it, and then it shows as a grant does |

A revoked mandate has no row, so a grantor now keeps the keys of those that it has revoked. It costs two tables and one notice, and a row for each revocation. One that was revoked under format 7 stays on file at such an issuer until it expires. No trade commits under it, since the grantor's node refuses.

The third script 10300 shows it, and `an_issuer_learns_of_the_mandates_that_it_missed_and_no_other_total_starts_afresh`.
