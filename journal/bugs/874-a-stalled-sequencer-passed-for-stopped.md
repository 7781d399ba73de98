# 874: `rekey-archive` took a stalled sequencer for stopped

**How it showed.** It was found by attacking the fix of [748](748-an-older-leftover-brought-a-stolen-key-back.md), and then on real processes. One sequencer was paused and the others were stopped, and the command replaced the archive's key.
By reading, a sequencer that wakes could finish an upload under the old key, and the documents say to delete such an object as a thief's.

**What caused it.** Only a finished handshake counted as a sign of life.

**How it was fixed.** A replica also counts as running if its handshake times out, and its address then takes a connection (`is_running` in `cluster/src/governance/archive_key.rs`).
One that cannot be reached at all still counts as stopped, since the key must be replaceable while a robbed machine is unplugged. So stopping them all remains the operators' step.

**Which test shows it.** `the_archives_key_is_not_replaced_under_a_sequencer_that_has_only_stalled` in `harbourline/tests/hostile/identity.rs` failed without the fix.

**What it cost.** The command waits 10 s, and not 5, for each machine that does not answer at all.

**A second reader** found that a handshake which fails can be a sign of life too. That was [bug 923](923-a-sequencer-with-a-replaced-key-passed-for-stopped.md).
