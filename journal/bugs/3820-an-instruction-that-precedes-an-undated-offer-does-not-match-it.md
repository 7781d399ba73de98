# 3820: an instruction that precedes an undated offer does not match it

**Who found it.** The developer, as what was left of 3029.

**How it showed.** A sese.023 for today waits, and an offer without a date is then alleged with today's. The two show the near miss `DDAT`.

**The cause.** An offer without a date matches only another such, and the gateway chooses when it makes the offer.

**The fix.** None. An offer's date cannot be amended, and its reference stays taken once it is cancelled, so the gateway cannot make it again. Making every instruction for today without a date would part it from dated offers and from the cut-offs (argued). It needs another rule of matching in the ledger, which was not tried.

**Which test shows it.** Its script, which is expected to fail.
