# Bug 136: one machine that is put back can halt the log with `LOG_LOST` (open)

**How it showed.** In seed 21286 of the storm in `sequencer/src/tests/snapshots.rs`, one of some thousands. One machine of three was put back to a snapshot of its memory, taken in the middle of a check of the log.
When every fault had ended, all three had halted with `LOG_LOST` and waited for an operator, though only one machine had forgotten anything. By the trace that was read for [121](121-a-snapshot-with-memory-votes-at-once.md), another disk had every commit.

**What causes it.** It has not been traced to a line. The likely cause is that the machine finishes the check that it was in, finds its old log short of a witness, and declares a loss that the others accept.

**What is left to try.** No fix has been tried. A replica that learns of a gap in its contact could begin its check again, as a candidate does. Meanwhile it takes `resume-log`. What that proposes for this seed has not been run.

**Which test shows it.** `one_machine_that_is_put_back_does_not_halt_the_log`, in the same file, which is expected to fail. It replays that seed, so a change to the replicas' messages may call for another.
