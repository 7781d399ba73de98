# 504: the simulator failed sound runs in four ways

**How it showed.** At `544b398`, seed 31108001271 ended with a manifest that did not match its hash. At a later commit, seed 43000002910 said that votes had been previewed to retired keys. The other two had been met by
earlier sweeps, whose seeds were not kept.

**What caused it.** Each was a fault of the model or of a witness.

- A crash could drop a completed sync from a participant's disk's history, so that a later return to an earlier age tore what had been synced.
- A leader that had been cut off previewed its own entries, stamped later than a rotation which its successor had committed and of which it could not know.
- The operator's offset was compared with the last entry that was kept, although it may lie anywhere before the first that was lost.
- A receipt could not be `NOT_READY`, although the node was still fetching its backup.

**How it was fixed.** A sync is never dropped, which is also [bug 550](550-simulated-disk-forgets-a-sync.md). A preview is judged by the rotations on its own branch of the log. A loss is allowed if every lost entry and submission is later than the
operator's offset. `NOT_READY` is allowed for a receipt only while that node's store is not whole.

**Which test shows it.** `what_was_synced_outlives_any_number_of_crashes` in `store/src/disk.rs` failed without the fix. The two tests in `simulator/src/witness/log.rs` hold each of those rules to both sides of its edge.
The rule for receipts has no test. Both seeds are kept, but the dice have shifted since, and they now pass with or without the fix.

**What it cost.** Three witnesses accept a little more than they did.
