# Bug 385: a replica with an old store waited for a backup that nobody had

**How it showed.** It was found by reading the fixes of bugs 110 and 122. In a test, a member had a backup, and its later envelopes were kept apart. A reader from before that backup was told that the log was pruned through the last of those envelopes.
A node that is told so restores only a backup that reaches that far. If the member had been down, or its later backups had been given up, there was none, though the one that it had and the kept envelopes were all that it needed.

**What caused it.** `LOG_PRUNED` named the member's last envelope in the pruned segments. Until envelopes were kept apart, some backup always covered that.

**How it was fixed.** It names the last envelope before those that are kept.

**Which test shows it.** `a_reader_from_before_what_is_kept_apart_is_asked_only_for_a_backup_that_exists`, in `sequencer/src/tests/pruning.rs`.

**What it cost.** Nothing that was measured.

**With the fix taken out.** The test fails when the last kept envelope is named again.
