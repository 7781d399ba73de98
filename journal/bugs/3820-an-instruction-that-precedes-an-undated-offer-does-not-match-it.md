# 3820: an instruction that precedes an undated offer does not match it

**Who found it.** The developer, as what was left of 3029.

**How it showed.** A sese.023 for today waited, and an offer without a date was then alleged with today's. The two showed the near miss `DDAT`.

**The cause.** An offer without a date matched only another such, and the gateway chooses when it makes the offer.

**This is open.** The gateway cannot mend it, since a date cannot be amended and a reference stays taken.

**What was tried.** In `9201db4b`, an offer without a date matched one for the present business date, unless it found one with its own. An independent test then entered an undated trade and one for today, on the same terms and in opposite orders, after the cut-off for cash.
They paired crosswise, each pair got the hours of one and the deadline of the other, and all four funded offers expired (4206). That is worse than a near miss which both sides can see, so the change was taken back.

**Which test shows it.** Its script, which is expected to fail. The script of 4206 guards against that attempt.
