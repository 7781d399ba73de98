# 201: a repeated command said `REFUSED` of a trade that had committed

**How it showed.** While a replica that had been paused for 45 s caught up, the same `issue --id t1` said `REFUSED`, "Submit it under a new id", of a trade that its
twin had committed. Whoever obeyed that paid twice.

**What caused it.** `REFUSED` is final only if no send of the id had a later expiry. The libraries reckoned the expiry from how far the answering replica had read, so the
repeat got an earlier expiry than the first command, and the replica read past that before it came to the trade.

**How it was fixed.** In two ways, either of which is enough for the case above.

- A node now keeps the ledger's time by dead reckoning (`participant/src/clock.rs`), and `GetOffset` gives it as `now`. Each time that the log has reached is a lower
  bound on the present, and runs on by the node's monotonic clock, so old news after a pause cannot put it back. Both libraries, the command line and the console reckon from it.
- If a library chose the expiry and meets a refusal, it reads that clock again. If the node has not read through the whole span, it sends again with the expiry
  that it should have had (`Client::give_time`, and `_hand_in` in Python). This covers a machine whose monotonic clock stood still while it slept.

A read barrier before each reading of the clock was considered and not built. It waits while the member is over its quota, and it fails while there is no leader,
which is when a revocation is best left waiting in the node's outbox.

**Which test shows it.** `a_new_client_reckons_the_present_from_a_node_whose_offset_stands_still` and `a_refusal_at_an_expiry_that_was_reckoned_too_early_is_not_passed_on` in
`harbourline/tests/api/lagging.rs`, and the Python test of the second name. Each failed with its part of the fix taken out. The script 201 holds.

**What it cost.** `GetOffsetResponse` has a new field, and a refusal costs one more call. The reckoning assumes that the ledger's time does not fall behind the node's clock.
If it does, `now` is ahead by that much for up to four seconds after the leader is heard again, and an expiry chosen then is later than one chosen just afterwards. A caller who stores the expiry
and gives it again is not affected.
