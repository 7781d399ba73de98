# 10302 to 10304: claims left out trades, differed between the sides, or guessed

**Who found it.** An independent, model-run test of custody.

**How it showed.** A matched sale without a date had no claim (10302). With a third side that had yet to instruct, only the buyer listed one (10303). Once an instruction's last change before the record time was pruned, a later change made a claim appear or vanish, with exit 0 (10304).

**The cause.** The command took a statement's rule for what is due, the state of the whole instruction for whether it was matched, and the present state where it had no earlier one.

**The fix.** All is in the command. A waiting instruction without a date is due at once. A leg is matched unless one of its own two ends is missing or disagrees, or any side has cancelled. Where the state at the record time is pruned and has changed since, the command fails with `HISTORY_PRUNED`.

That made 10304 a refusal, and left the sides differing if a third had a later date. No node stored either fact.

## The stored facts

From format 8 a node keeps one row for an instruction whose sides' past could be asked for. A status shows it as `disagreements` and `side_dates`, and the command asks those where the stream has no answer.

- **When its disagreements changed,** from 10 s after its filing. One that is matched sooner writes nothing, however long it then fails.
- **Each side's own date,** if the node has heard from several. A leg is then due once the dates of its two ends have come.

| option | verdict |
| --- | --- |
| An interval for each pair of sides, timed by their two records | Every instruction that waits for half a second would pay a row for good. Both ends would also miss a match whose records a burst has kept back |
| Have the sweep keep the last change of each instruction that is still open | It adds a read for each trade that is pruned, and twins prune at different times |
| Take the other end's date from its allegement | That goes when the trade settles, so the list would change afterwards |

**What it cost.** One table, whose rows are never pruned, and two fields of the API. An instruction that is matched or given up more than 10 s after its filing reads and writes a row then. One that settles promptly pays a comparison. That was not timed.

## What is left

- The sides still differ if the second instructs within half a second before the record time (the third script 10303). Alleging at once near a record time would narrow that, and not close it. It was not built.
- Nothing can be listed once the record time is pruned (10705), since a settled trade's legs go with its update. The node would have to store the claims themselves, as each sale changes after a record time, and a new call would list them. That was not built. Having holders' nodes keep their history until a coupon is paid would let any issuer fill every member's disk.
- The command still refuses if the record time is before the upgrade, or within 10 s of a filing, and the trade's last change before it is pruned.

**Which tests show it.** The scripts 10302 to 10304, `both_ends_claim_for_an_undated_sale_whose_third_side_has_yet_to_instruct`, `both_ends_claim_although_a_third_side_that_only_one_hears_of_has_a_later_date` and `a_status_says_whether_an_old_sale_was_matched_at_any_earlier_offset`.
