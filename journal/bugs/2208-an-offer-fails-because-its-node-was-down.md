# 2208: an offer failed because its node was down

**Who found it.** An independent, model-run test of offers, dates and netting, on `85bf3a9d`.

**How it showed.** After an outage, an honest offer had failed with `INSTRUCTION_MISMATCH`.

**The cause.** Catching up, the node paired it with 110 offers that had expired or been cancelled, and each counted towards the limit of 100.

**The fix.** A pairing that comes to nothing is charged to the member's allowance of 65,536 unanswered offers a day, and only those beyond it count. Counting only bound pairings was rejected: each loose one also leaves rows for ever, so a member could have filled the disk.

**Which test shows it.** `an_offer_outlasts_any_number_of_honest_ones_that_ended_while_its_node_was_away`, in `simulator/tests/offers.rs`, failed without the fix. The test after it has the limit.

**What it cost.** It needs format 6. A hostile member can use up that many ids a day.
