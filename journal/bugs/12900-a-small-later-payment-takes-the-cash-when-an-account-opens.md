# 12900: a small later payment takes the cash when an account opens

**Who found it.** An independent test of the second fixes of format 8. `4aa0a143` caused it. That stays, since the five bugs that it mended took less to reach.

**How it shows.** A frozen account has 100 EUR, normal payments of 100, 10 and 50 in that order, and 900 instructions on hold. When it opens, the 10 and the 50 are paid.

**The cause.** `claimed_from` keeps the needs of all rows that have yet to be woken from their whole rank, so also from earlier ones. The first payment then seems short, and the second passes it.

**The fix.** While an account has unwoken claims of a rank, each spender of that rank counts as its last. So all go, or all await their turns. [The design](../an-unwoken-claim-has-no-place.md) has the options and the cost.

**Which tests show it.** `small_later_payments_do_not_pass_a_large_one_while_the_rest_of_their_rank_is_woken` and its script.
