# 2032: one member or caller can slow others

**This bug is open.** An independent, model-run reading of the journal listed six ways. None moves money, and no fix was tried.

| way | how it stands |
| --- | --- |
| A counterparty asks to cancel and lifts that, again and again | `a_counterparty_cannot_lengthen_a_partys_history_at_will` is expected to fail. Each change is true, and the party must see the latest. A second reading agrees: a cap would either hide a standing request or refuse to lift one, and replacing earlier changes would rewrite what followers have read. The party ends it by cancelling too |
| A member never votes on a batch (3736) | `a_member_that_never_votes_holds_up_no_trade_of_others_in_its_batch` is expected to fail. A batch has one verdict |
| A coordinator uses a release after an earlier deadline (3737) | [Fixed since](3737-an-issuer-reserved-funds-after-an-earlier-deadline.md) |
| A token lies in `sent_us` | `a_caller_whose_stamps_stand_still_shows_no_queue` is expected to fail. It shows the false wait, and not the shedding. A real queue in a client gives the same stamps, and they count only while the API is saturated |
| A stranger claims to be a replica in a handshake | `it_also_overtakes_strangers_that_claim_to_be_replicas` is expected to fail. Checking the claim first costs as much as the answer, and outside the queue a stranger could have that done on every thread |
| The default quota is large | It is [bug 4540](4540-the-default-quota-lets-a-member-fill-others-disks.md) |
