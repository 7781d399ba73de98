# 3024: a new state skipped the statements of a close

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A gateway that was started on a new disk after the close never sent that day's statements.

**The cause.** It took only dates that closed after its state began.

**The fix.** It takes every close within the node's history. A close's statements now have ids that follow from the close alone, so repeats can be
dropped.

**Which test shows it.** `a_new_state_sends_the_statements_of_a_close_that_it_has_missed`.

**What it cost.** A gateway's first start brings up to a week's statements, and an admi.007 for a date that is partly pruned.
