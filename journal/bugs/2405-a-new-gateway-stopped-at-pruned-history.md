# 2405: a new gateway stopped at pruned history

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A gateway's first start ended with `HISTORY_PRUNED`.

**The cause.** It counted as new for only one skip, and the node named several marks in turn.

**The fix.** It is new until it has reached the offset at which its state began.

**Which test shows it.** `a_new_gateway_passes_over_all_that_was_pruned_before_it_began`.

**What it cost.** Nothing.
