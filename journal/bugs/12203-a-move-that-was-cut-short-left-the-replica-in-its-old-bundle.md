# 12203: a move that was cut short left the replica in its old bundle

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** The repeat succeeded with no warning. The old machine ran the replica again at its restart, and the moved one ended with `SEQUENCER_REPLACED`.

**The cause.** The old machine was taken from `cluster.toml`, which the first run had already rewritten.

**The fix.** The command asks each bundle under `machines/` whether it runs the replica, and refreshes those as its last step. A move during a halt takes the same way. To refresh before recording was the other option, but the repeat would then have found a bundle without the replica while the records still had it there.

**Which tests show it.** The script 12203, and `a_move_that_is_run_again_takes_the_replica_out_of_its_old_bundle`.

**What it cost.** One read of each bundle's file. After a kill between the last rename and the output, the bundle is right but the repeat does not name it.
