# Bug 1465: a late append ended a replica that was being refilled

**How it showed.** At `c0dfde22`, a sequencer that had started on an empty disk ended with `LOG_ABANDONED` half a second later, in the simulator's seed 52501463049. Nothing was lost.

**What caused it.** The first guess was a late snapshot, and was wrong. The replica had taken a snapshot, and then got an earlier append that began at the start of the log.
Raft gives every index before a snapshot the term zero, so the empty id matched, and the founding entry did not. That looked like [a new run that overwrites a tail](628-an-unmarked-commit-is-overwritten.md).

**How it was fixed.** An append that begins before the replica's base is no evidence. Raft takes nothing from one, so it cannot overwrite anything either. A late snapshot is judged by its epochs, and has no such fault.

**Which tests show it.** `an_empty_disk_is_not_turned_away_for_a_late_append_from_before_its_snapshot`, in `sequencer/src/tests/put_back.rs`, ends the replica without the fix.
