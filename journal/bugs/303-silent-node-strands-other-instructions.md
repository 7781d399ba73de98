# 303: one node that was down made funded instructions among healthy nodes expire

**How it showed.** With 4,500 attempts waiting for a registrar's node, or 1,200 after a restart, a funded payment that needed no registrar was never attempted.

**What caused it.** Each waiting attempt was made and turned away again and again. Those repeats filled the scheduler, so that the payment lost its appointment. The rescan that should have found it ran only while no repeat was overdue.

**How it was fixed.** An attempt that needs a silent member is not made. It is parked under that member until it is back (`participant/src/diary/parking.rs`). The rescan has its own queue, its own count of refusals, and the first looks of every period,
so repeats that are turned away for any other reason cannot stop it either.

**Which test shows it.** `attempts_that_cannot_go_out_hold_up_no_other_and_go_when_they_can` in `simulator/tests/waiting.rs`.

**What it cost.** Memory for up to 1,024 ids for each silent member. If more have waited, that member's return costs a rescan.

**With the fix taken out.** The test fails when nothing is parked.
