# 2703: an amended offer lost its age in matching

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** Of two like sales on hold, the older was released, and a purchase paired with the newer.

**The cause.** The receiver's node filed an amended offer under a new number.

**The fix.** From format 6, a new hold or deadline changes the alleged offer in its place. It still counts against the sender's allowance.

**Which test shows it.** `an_amended_offer_keeps_its_age_in_matching`. We have not seen this fail without the fix.

**What it cost.** Nothing.
