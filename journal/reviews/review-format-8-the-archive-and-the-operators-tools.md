# A second reading of the fixes of the archive, `resume-log` and the small tools

An independent test read the changes, and ran them on real processes.

**Changed tests.** None that it read is less strict.

- The script of 2001 asserted the loss, and now asserts that nothing settles until the change is repeated.
- Four tests of `lost_changes.rs` now resume under two governors. They keep their assertions, and add that one signature is refused.
- `salvage.rs`, `orders.rs`, `pruning.rs`, `recovery.rs`, `space.rs` and the tenants' test changed only helpers, or gained cases. `bundles.rs` gained a step.
- One new test, `a_new_leader_goes_on_refusing_until_the_archive_is_below_the_lower_mark`, has no counterpart in which the last leader was not refusing. That is 12852.
- The script of 10512 lowers `archive_ms`, which turns the day of grace off. So it cannot show 12850 or 12851.

**What held.**

- The scripts of 10102 and 10105, twice each. Those of 10101, 10506, 10508 to 10510, 12200 and 12203 to 12207, once each.
- `resume-log` ended within 18 s with a member down, and with a missing segment, altered segments, a new store beside one surviving disk, old disks, or two resumptions in a row. The absent member came back unless its only copy had been destroyed.
- New governors resumed a lost log from their own copies alone, and on a ledger of format 7.
- Of twenty payments that a suspended party sent around the repeat of its lost suspension, none committed.
- Full disks freed themselves after restarts when they were unequal, or one was old. Three old and full disks halted with `LOG_LOST`. No run lost a commit.
- The day of grace filled a disk that the store shared with every node, and was given up in time in five runs of five.

**What broke.** The grace makes a refill read envelopes that an absent member has long had, which strands it (12850) or stops its senders (12851). A new leader refuses trades at 83% of the budget (12852). The present governors cannot resume a log that waits for a witness (12854). Mediators wait for a lost upgrade, which cannot be repeated (12855). Two full disks that lag stay full (12856).

**Not tried.** 12480, the scripts of 4044, a slow store with many absent members, and the small tools beyond their scripts.
