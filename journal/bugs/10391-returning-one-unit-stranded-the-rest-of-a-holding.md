# 10391: returning one unit stranded the rest of a matured holding

**Who found it.** It had been read in a review. An independent, model-run test of custody showed it on real processes.

**How it showed.** While a redemption waited for the issuer's cash, one of 100 units was redeemed by an ordinary trade. The payment then waited for 100 units for ever.

**The cause.** The register fixed each quantity once, and a redeeming leg may still change a matured holding.

**The fix.** A payment is *void* if its line is no longer what the issuer owes. The issuer's node reads its open payments in pages after any such trade, and whenever it starts. It logs the void ones to itself, and the core ends each and files the next for what is left.

**The option not taken.** The issuer's node could reject ordinary redemptions once an event is announced. That needs no walk, but it mends nothing that format 7 has stranded, and it leaves no way to return a holding that is worth less than a unit.

**What it cost.** One more kind of notice. An issuer's node reads 256 open payments every 25 ms until a round finds nothing void, with a second between rounds. That was not measured. A plain commit pays one comparison.

**Which tests show it.** The script 10391, a second that strands the holding under format 7 and then upgrades, and `what_is_left_of_a_holding_that_is_redeemed_apart_is_paid_for`.
