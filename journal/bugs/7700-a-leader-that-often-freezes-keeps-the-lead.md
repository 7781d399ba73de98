# Bug 7700: a leader that often freezes keeps the lead

**How it showed.** A leader that froze for 300 ms of each second kept the lead, with no alarm. It was among the known stalls.

**The cause.** Followers wait three times as long as their leader has lately been overdue, so earlier stalls had made them patient. And a stall makes one slow round however long it is, while a limp takes six of eight.

**The fix.** Two stalls of 200 ms within 3 s are a limp too, if each is ten times what the other replicas have. Our first draft lacked that last condition, and `machines_that_all_stall_at_random_keep_their_leader` then saw the lead move.
A leader that is saturated, or has just been handed the lead, is still not judged.

**Which test shows it.** `a_leader_that_freezes_for_300_ms_of_each_second_is_left_within_two`, in simulated time.
