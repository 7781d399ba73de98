# Bug 123: old disks that had committed a deposed leader's entries passed over the archive

A second reading of [107](107-resume-log-passes-over-the-archive.md) and [140](140-old-disks-commit-a-deposed-leaders-entries.md) found it.

**How it showed.** On the cores, all disks were copied during a failover, as a snapshot that pauses the leader may well cause. Much later the sequencers came back on those copies, and halted as they should.
`resume-log` then went on from the copies, and gave up everything that the archive had received since. It did name that offset.

**What caused it.** The archive counts only if it has the last entry that the replica knows to be committed. The old disks hold an election before they halt, and that commits the deposed leader's last entries, which the true log never had.

**How it was fixed.** What Raft commits while the log is in doubt raises no mark, and is not held against the archive. If the two really are branches that both have commits, the one that ran last is kept, as the documents already said,
and the fork is named. `models::resumption` has no real forks, so only tests cover that rule.

**Which tests show it.** `the_archive_is_preferred_to_old_disks_that_have_committed_a_deposed_leaders_entries` and `a_real_disk_does_not_undo_a_later_branch_that_the_archive_has`, in `sequencer/src/tests/resumption.rs`. Both failed before the fix.

**What it cost.** Nothing.

**A second reading** found that those entries were still kept if the archive had nothing later. That is [721](721-a-resumed-log-keeps-what-was-never-committed.md).
