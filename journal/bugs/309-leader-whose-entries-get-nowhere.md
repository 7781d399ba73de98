# Bug 309: a leader whose entries got nowhere kept the lead

**How it showed.** The leader's link dropped large packets and passed small ones. Nothing was ordered again (`checks/breaches/309-leader-whose-entries-get-nowhere-keeps-the-lead.py`).

**What caused it.** Raft checks its quorum by heartbeats, which passed. A hand-over needs a successor with the whole log, which none could get.

**How it was fixed.** Every probe says which entry its sender last received. A leader whose first uncommitted entry has reached no majority for 3 s steps down, and stays out of the election for 2 s (`consensus/stranded.rs`). Slow disks do not count, since an entry is received before it is synced. It stays if the others could not elect a leader without it. Its patience doubles each time, in case all links are merely slow.

**Which test shows it.** `a_leader_whose_large_messages_are_lost_steps_down` never committed before the fix. `followers_that_receive_entries_and_are_slow_to_sync_them_do_not_depose_their_leader` guards the other side. The script holds.

**What it cost.** A few bytes in each probe. The log still stands for a little over 3 s under this fault.
