# Bug 683: leaders that limped handed the lead back to a replica whose entries reached nobody

**How it showed.** In seed 53093000065 of the simulator, one replica's link dropped large packets for good, and the other two were taken to limp. The log stood still for 3 s, 1 s and 6 s, and an instruction with 12 s to settle expired.

**What caused it.** Such a replica steps down, and waits twice as long each time. But probes are small, so as a follower it looks the fittest of all, and each leader that limped chose it again.

**How it was fixed.** A replica says in its probes that it has stepped down in that way within the last ten minutes, and a leader that limps does not choose it. One that is stopping, or that lacks the object store, still may.

**Which test shows it.** `a_leader_that_limps_does_not_hand_over_to_one_whose_entries_reached_nobody`, in `sequencer/src/tests/unfit.rs`. Without the fix that replica leads again.

**What it cost.** A probe has one more byte, in format version 4. A leader that limps may keep the lead for up to ten minutes after the only other candidate has been mended, unless that one is restarted.

**A second reading**, of the code alone, found nothing. Any leader that has stepped down for want of delivery is passed over for those ten minutes, even if the fault was not its own. That can only keep a slow leader, and holds back no election.
