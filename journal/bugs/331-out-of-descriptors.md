# Bug 331: out of descriptors, a participant exited with `BAD_KEY_FILE`

**How it showed.** A participant whose limit on open files was used up exited, with an error that told its operator to restore a sound seed file and said that a restart could not help.

**What caused it.** The node reads its seed file whenever it opens its store and at each change to the registry, and any failure was permanent.

**How it was fixed.** `EMFILE` and `ENFILE` now give `OUT_OF_DESCRIPTORS`, which may be retried. A participant waits, and tries again every second. A mediator, which keeps no state, still ends, but with the new code.

**Which tests show it.** `a_node_that_runs_out_of_descriptors_waits_and_does_not_blame_its_keys`. This was seen to fail without the fix.

**What it cost.** Nothing.
