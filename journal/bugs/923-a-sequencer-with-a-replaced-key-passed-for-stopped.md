# Bug 923: `rekey-archive` took a sequencer with a replaced key for stopped

**How it showed.** It was found by attacking the fix of [874](874-a-stalled-sequencer-passed-for-stopped.md), and then on real processes. A sequencer was given a new certificate, and had not been restarted. The others were stopped, and the command replaced the archive's key under it.

**What caused it.** A handshake that failed counted as no sign of life, even if it failed because the replica had shown a certificate that is not pinned.

**How it was fixed.** That counts as running.

**Which test shows it.** `nor_is_it_replaced_under_one_that_runs_with_a_key_which_no_longer_counts`, in `harbourline/tests/hostile/identity.rs`, failed without the fix.

**What it cost.** A robbed machine that still answers at a replica's address must be unplugged first, also after its certificate has been replaced.
