# 3641: `resume-log` could not reach a moved sequencer

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** All disks were lost, and one replica was moved. `resume-log` dialled its old address, and the move waited for the resumed log.

**Cause, fix, test and cost.** Those of [3640](3640-two-sequencers-moved-during-a-halt-never-met.md). The script holds.
