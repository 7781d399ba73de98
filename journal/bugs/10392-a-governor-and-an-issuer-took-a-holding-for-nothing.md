# 10392: a governor and an issuer took a holding for nothing

**Who found it.** It had been read in a review. An independent, model-run test of custody showed it on real processes.

**How it showed.** One governor gave a bond a maturity three seconds ahead, at a price that rounds to nothing. The issuer announced the redemption, and a holder that had revoked every mandate lost a million units for no cash.

**The cause.** `Event::legs` left out a cash leg of zero and kept the redeeming leg. Nothing bounded the notice of a maturity.

**The fix.** From format 8 neither side's node files a payment without cash, and the holder's rejects one that format 7 had filed. Every node puts a maturity off to three days after its listing, and `govern` refuses an earlier one. See [notice of a maturity](../notice-of-a-maturity.md).

**What it cost.** Holdings that are worth less than a unit of cash stay with their holders. No security can mature within three days of being given its maturity, even one that nobody holds. The manual's example needs a ledger for tests. Governors can still list a price that comes to one unit, which SECURITY.md now says.

**Which tests show it.** The script 10392, `a_holder_gives_up_nothing_for_a_price_that_comes_to_no_cash` and `every_node_puts_off_a_maturity_that_gives_too_little_notice`. The simulator's witness now allows no payment without cash.
