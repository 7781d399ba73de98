# 2402: a part was confirmed twice

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A gateway with a new state confirmed a part of 40 again under a new id, after the node had pruned its trade.

**The cause.** It confirmed the offer's total less what its own note had, and a missing note counted as zero.

**The fix.** A confirmation is for the legs of the trade that the stream has just shown.

**Which test shows it.** `a_new_state_confirms_only_the_part_that_moves_and_learns_its_type_from_a_repeat`.

**What it cost.** A part that settled within an accepted gap gets no sese.025. `GAPS` covers it.
