# Bug 625: a second start overwrote a disk that had been turned away

**How it showed.** It was found by reading the fix of [622](622-a-real-disk-was-overwritten-in-silence.md). A real disk that turned up after an unnoticed fork ended its sequencer with `LOG_ABANDONED`.
If that sequencer was started once more, as after a reboot, the leader refilled the disk in silence, and the only copy of the lost commits was gone.

**What caused it.** The others remember that this replica has gone further, on their branch. So it takes its disk for an old one as it rejoins, and records that by deleting its file of marks. That happens before the leader's first call, which is checked against the marks in memory. The next start had none.

**How it was fixed.** Before it ends, the replica writes back the marks that it had found on a whole disk. It has written no entry by then, so it is as if the same disk had been put back again.

**Which test shows it.** `a_real_disk_that_turns_up_after_old_ones_have_gone_on_is_turned_away_and_harms_no_other`, in `sequencer/src/tests/put_back.rs`, now starts the replica three times. It failed at the second before the fix.

**What it cost.** Nothing but that write. What is left is in [628](628-an-unmarked-commit-is-overwritten.md).

**A second reading**, of the code alone, found nothing. If the two writes are merged, the marks are deleted before they are written back. If the disk takes no write, the replica does not end, but it takes no entry and does not campaign.
