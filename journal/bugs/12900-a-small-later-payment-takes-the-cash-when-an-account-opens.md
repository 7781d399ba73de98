# 12900: a small later payment takes the cash when an account opens

**It is open, and no fix has been tried.**

**Who found it.** An independent test of the second fixes of format 8. `4aa0a143` caused it. That stays, since the five bugs that it mended took less to reach.

**How it shows.** A frozen account has 100 EUR, normal payments of 100, 10 and 50 in that order, and 900 instructions on hold. When it opens, the 10 and the 50 are paid.

**The cause.** `claimed_from` keeps the needs of all rows that have yet to be woken from their whole rank, so also from earlier ones. The first payment then seems short, and the second passes it.

**A likely remedy.** If the account cannot cover both its list and its waiting rows, have the whole rank wait until the list is woken.

**Which test shows it.** Its script, which is expected to fail.
