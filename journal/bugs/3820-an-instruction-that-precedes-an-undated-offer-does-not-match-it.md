# 3820: an instruction that precedes an undated offer does not match it

**Who found it.** The developer, as what was left of 3029.

**How it showed.** A sese.023 for today waited, and an offer without a date was then alleged with today's. The two showed the near miss `DDAT`.

**The cause.** An offer without a date matched only another such, and the gateway chooses when it makes the offer.

**Why it stood.** The gateway cannot mend it, since a date cannot be amended and a reference stays taken.

**What was tried.** In `9201db4b`, an offer without a date matched one for the present business date, unless it found one with its own. An independent test then entered an undated trade and one for today, on the same terms and in opposite orders, after the cut-off for cash.
They paired crosswise, each pair got the hours of one and the deadline of the other, and all four funded offers expired (4206). That is worse than a near miss which both sides can see, so the change was taken back.

**The fix.** The bank [says by a code](../the-ledger-keeps-what-the-gateway-needs.md#no-date) that it means no date, whichever comes first. An instruction for today is another trade, and the sese.028 no longer claims otherwise.

**Which test shows it.** `an_instruction_with_the_date_code_matches_an_offer_without_a_date_that_comes_later`, and its script, which now gives that code.
