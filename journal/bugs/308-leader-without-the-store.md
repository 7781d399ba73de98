# Bug 308: a leader without the object store kept the lead

**How it showed.** The leader alone lost its way to the object store. It kept the lead, and once its backlog was full it refused every new trade, though two sound replicas stood by (`checks/breaches/308-leader-without-the-store-stops-all-trades.py`).

**What caused it.** A leader gave way only if it limped, could not write its disk or had a wrong clock. No replica knew whether another reached the store.

**How it was fixed.** Every probe says how well its sender reaches the store (`consensus/fitness.rs`). That goes only by what all replicas try alike: whether the store's label can be read, how long that takes, and the backlog. A failed upload does not count, since on a full store every leader would fail in turn. A leader that has been without the store for 3 s, while a peer has it, hands over to that peer. A leader that merely limps no longer hands over to a peer that lacks the store.

**Which test shows it.** `a_leader_that_alone_lacks_the_object_store_hands_over_before_it_refuses_work` failed before the fix. `a_store_that_is_away_for_all_does_not_pass_the_lead_round` guards the other side. The script holds.

**What it cost.** A few bytes in each probe, which changes the protocol between replicas.
