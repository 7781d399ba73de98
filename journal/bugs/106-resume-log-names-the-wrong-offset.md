# Bug 106: `resume-log` lost commits from before the offset that it named

**How it showed.** A frozen leader was the only survivor. It stamped one entry as it woke, and that became the offset, so everything that its successor had committed was lost
unannounced. The log then halted again, and with a pruned archive no member came back (`checks/breaches/106-resume-log-loses-commits-before-its-offset.py`).

**What caused it.** The best replica's last entry was taken for true history, committed or not.

**How it was fixed.** The choice was designed once for this bug and for 107 to 109, and `models::resumption` checks it. The log is cut after the last entry that a majority is known to have had, and that
entry's offset is named. Raft's commit index, any replica's mark, the object store's notes, a member's position and a second disk can each show that. Keeping the tail would put good offsets
inside the abandoned range, and the model refutes it.

**Which tests show it.** `nothing_is_lost_that_was_committed_before_the_offset_that_an_operator_is_told`, in the sequencer's crate, failed before the fix.
`a_commit_of_the_last_moment_is_kept_by_whichever_disk_survives` guards against cutting too much. The script holds, also with `PRUNED=1`.

**What it cost.** If the only surviving disk is the leader's, or is one of five, it cannot always tell that its last entries were committed. Unless a running member has read them, they are given up, and the offset says so. That is [bug 898](898-a-lone-disk-gives-up-its-last-commits.md).
