# 3223: a moved opening alleged an offer twice

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Governance moved an opening, and the gateway sent the same sese.028 under a new id.

**The cause.** The node pushed the alleged offer again, though its date was the same.

**The fix.** It pushes nothing while the old offset stands for the same date. Otherwise it withdraws the offer and alleges it under a new number, as for any other change. So the released gateway is right too.

**Which test shows it.** `an_alleged_offer_is_pushed_again_only_if_its_offset_has_gone_to_another_date` failed without the fix.

**What it cost.** A follower of the stream keeps the old offset of that date.
