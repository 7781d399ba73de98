# 10302 to 10304: claims left out trades, differed between the sides, or guessed

**Who found it.** An independent, model-run test of custody.

**How it showed.** A matched sale without a date had no claim (10302). With a third side that had yet to instruct, only the buyer listed one (10303). Once an instruction's last change before the record time was pruned, a later change made a claim appear or vanish, with exit 0 (10304).

**The cause.** The command took a statement's rule for what is due, the state of the whole instruction for whether it was matched, and the present state where it had no earlier one.

**The fix.** All is in the command. A waiting instruction without a date is due at once. A leg is matched unless one of its own two ends is missing or disagrees, or any side has cancelled. Where the state at the record time is pruned and has changed since, the command fails with `HISTORY_PRUNED`.

**What is left.** 10304 is now a refusal and no wrong answer, and its script still fails. The sides still differ if the second instructs within half a second before the record time, or if a third side has a later date (the rest of 10303). Nothing can be listed once the record time is pruned (10705).
These were studied and not built. They need each node to store, for each pair of sides, the offsets of their two records and the legs, and a call that lists those.
Having holders' nodes keep their history until a coupon is paid would mend 10705 alone, and let any issuer fill every member's disk.

**What it cost.** A trade that had failed for longer than the history, and settled after the record time, was mostly listed rightly by the guess. It now makes the command fail.

**Which tests show it.** The scripts 10302 and 10303, and `both_ends_claim_for_an_undated_sale_whose_third_side_has_yet_to_instruct`.
