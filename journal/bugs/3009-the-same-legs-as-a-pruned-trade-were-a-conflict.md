# 3009: the same legs as a pruned trade were a conflict

**Who found it.** An independent, model-run check of clients' records against the promises.

**How it showed.** An instruction that followed a commit under a mandate got `COMMITTED`, and after pruning `ID_CONFLICT`.

**The cause.** Nothing was left to compare its legs with.

**The fix.** The id's record keeps eight bytes of a hash for each side at the node.

**Which test shows it.** `an_instruction_after_a_commit_under_mandates_gets_the_same_answer_once_that_is_pruned`. It was written with the fix, and only the script was run without that.

**What it cost.** Ten bytes for ever and two hashes, for each such trade at a node with one side. It needs format 6, and an id from before that still gets the conflict.
