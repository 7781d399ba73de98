# 2108: a retirement was confirmed that no replica had taken

**Who found it.** An independent test of the ordering service, at `85bf3a9d`.

**How it showed.** After `add-sequencers` and before the restart, `retire-sequencer sequencer-3` succeeded. The others then halted for want of it.

**The cause.** Replicas that still counted three answered that nobody was retired, and the command took any such answer for done.

**The fix.** That answer to a retirement is `NOT_READY`, with the advice to restart the old replicas first.

**Which test shows it.** `a_retirement_is_not_confirmed_by_replicas_that_cannot_take_it`.

**What it cost.** Nothing.
