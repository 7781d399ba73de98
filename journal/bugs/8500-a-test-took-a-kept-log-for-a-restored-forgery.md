# 8500: a test took a log that was still there for a restored forgery

**Who found it.** CI, in `a_node_that_has_no_backup_under_its_new_keys_waits_until_its_operator_names_one`. The product was right.

**How it showed.** A wiped node, whose only backups were under retired keys, became ready. The test took that to mean that it had restored one.

**The cause.** The test's premise is that the log no longer has the node's funding, and it waited only for the archive's marker of pruning. But envelopes that a member's latest backup covers, and its anchor does not yet, are moved to `kept/`.
The node was killed in that state, so they stayed. It then refused the backups, read its whole stream from the log, and was rightly ready.
CI's output lacks that node's log. Pausing the node just after each backup gave the same failure in one run of four, with its object in `kept/`, and with "passing over a backup" and "the whole log will be read" in its log.

**The fix.** The file's tests now read the node's stream from its beginning at each sequencer, and go on only once each says that it is pruned. No assertion changed. The other five tests of forgeries had the same weak premise, and could have passed without restoring anything.

**Which test shows it.** That one. It passed four runs of four under the same pauses.
