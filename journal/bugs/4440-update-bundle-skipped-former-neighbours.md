# 4440: `update-bundle` skipped a moved sequencer's former neighbours

**Who found it.** It was a lead from an independent, model-run test.

**How it showed.** A machine with a sequencer and a participant got a new address, without `--machine`. The ledger then grew, and `update-bundle` left the participant without the new replica's address and pin.

**The cause.** Since [3867](3867-a-move-takes-its-neighbours-along.md), `run` starts such nodes although the records have them elsewhere. `update-bundle` went by the records alone.

**The fix.** Both use one list.

**Which test shows it.** `a_node_that_still_runs_beside_a_moved_sequencer_is_told_of_new_ones` failed without the fix.

**What it cost.** Nothing.
