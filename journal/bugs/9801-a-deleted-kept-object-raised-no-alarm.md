# 9801: an object that was deleted from `kept/` raised no alarm

**This is open.** The fix below is `f62edd23`, and `c36427fb` took it out again with its tests. The script 009, which cuts the power again and again, saw `ARCHIVE_GAP` in three runs of four at `cc84e3ab`, and in none of three at `6c8389d8`.
Debug builds then had it in one run of three with the fix, and in none of six without. No commit was lost in any. We did not trace whether the patrol's alarm was false, or the fix of 9800 in the same commit had left a real hole, so both went. The full tests had passed twice with them, and so had 10,000 seeds.

**How it showed.** By reading. The patrol looked for holes among the segments, and the scrub read back the kept objects that were listed. One that was gone showed only when its member came back, which may be after the bucket's old versions have expired.

**The fix.** In each round of pruning, the leader checks that a member's objects follow one another up to its last envelope that was pruned. That takes no request unless there is a hole. It names the member in `ARCHIVE_GAP` until the object is back or a backup covers it.

**A wrong guess.** We first meant to begin that check at the member's backup. But a new leader knows no backup of a member that is down, and a rotation of keys takes a promise back, so it would have named members that had lost nothing.
It begins at the oldest object that this leader has listed.

**What no leader can see.** If the oldest is deleted and the lead then moves, the next leader finds just what pruning would have left after a backup. The alarm then ends although nothing is mended. Only a new record in the archive could show that.

**Which tests show it.** `kept_objects_that_are_deleted_while_their_member_is_down_raise_an_alarm_until_they_are_back` failed without the fix. `kept_objects_that_another_leader_has_let_go_of_are_not_missed` guards against the false alarm.
