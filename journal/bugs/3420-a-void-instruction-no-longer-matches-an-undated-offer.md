# 3420: a void instruction no longer matches an undated offer

**Who found it.** An independent, model-run test of the fixes to the gateway.

**How it showed.** After `VOID`, an instruction that had matched an offer without a date was sent again, and never matched.

**The cause.** The gateway had deleted its record of the allegement, and the loss did not bring that back.

**The fix.** Such a record is kept with the offsets at which it began and ended, and is wound back with the rest of the state.

**Which test shows it.** `a_void_instruction_matches_an_offer_without_a_date_again`.

**What it cost.** One row of state stays for each allegement without a date.
