# 10390: a coupon that no leg holds stayed due, and a payment ended after `ID.255`

**Who found it.** Both had been read in a review. An independent, model-run test of custody showed the first on real processes.

**How it showed.** An account whose cash came to 2^63 or more was never paid, was shown nothing due, and had no open instruction. A payment whose 255th id ran out was left the same way.

**The cause.** In both cases the issuer's node counted the line as owed and filed nothing.

**The fix.** From format 8, a line that has ended with anything owed always gets another instruction.

- Large cash goes in instalments of about 2^62, each a multiple of the rate's denominator, so that rounding loses nothing. Both sides are shown the whole as `due`.
- A lot cannot be split, and no account holds its price. Its payment is filed on hold at both sides, so it is shown and never settles.
- After round 255 each id is a keyed hash of the last. The limit was there because a holder's node can end a payment at once, and so use up the issuer's ids and quota. So each later one is told to the holder only after ten minutes, and until then nobody else can name it.

**The option not taken.** Refusing the announcement if the whole issue's cash would not fit does not cover what is issued afterwards.

**What format 7 had left.** Nothing stored says which line it had passed over, or ended after `ID.255`. So the issuer's node reads the register of each earlier event that is not paid in full, and has the core file each line whose next id is unused. Ids follow from the line and are used once, so that is safe to repeat, and the node does so whenever it starts. Reopening the event's register in the core was turned down: that holds up pruning until the last page, which never comes if the record time is gone.

**What is left.** A coupon whose record time was pruned before the upgrade. The positions of that time are then in no row, so the issuer's node cannot say who is owed, as the third script shows. The sum stays in the issuer's `due` and `unpaid`. The case of `ID.255` under format 7 has no test.

**What it cost.** No table. During a pause the holder is not shown that payment as due.

**Which tests show it.** The first two scripts 10390, `a_line_that_format_7_passed_over_is_filed_after_the_upgrade_and_only_once`, `cash_that_no_leg_holds_is_shown_as_owed_and_paid_in_instalments`, `a_lot_whose_price_no_account_holds_is_kept_and_shown_as_owed` and `a_payment_goes_on_after_its_last_round_but_only_after_a_pause`.
