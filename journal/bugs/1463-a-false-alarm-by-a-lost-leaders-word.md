# Bug 1463: a replica raised a false alarm by the last word of a lost leader

**How it showed.** At `6ccecffb`, a participant said that its anchor's catalog was missing in the simulator's seed 58001460180, although the object store had lost nothing.

**What caused it.** The archive had moved on from 7.5 to 12.1 s just as the leader was deposed. One twin heard of that, and deleted its old anchor. The other heard nothing more, and found no backup up to the end that it knew.
The fix of bug 928 waited for a second turn of the backups, which takes less time than finding a leader can.

**How it was fixed.** A turn counts only if a leader has named a later time since the turn before. Waiting for more turns would only have made the alarm rarer, and a true one later.

**Which tests show it.** `a_replica_that_has_lost_its_leader_raises_no_alarm_by_the_last_end_that_it_heard_of`, in `backup/tests/promises/keeping.rs`, fails without the fix.
