# Bug 470: a member that wrote faster than the object store had others' trades refused

This was one case of [bug 417](417-stolen-tls-keys.md).

**How it showed.** A member that stayed within its quota wrote to itself faster than the object store took the archive. Once `backlog_bytes` were waiting, every member's new work was refused, and no alarm said whose bytes those were.

**The cause.** The backlog had one limit for all.

**The fix.** Each replica counts what each member has written, and notes that at the end of each segment, so any leader knows whose bytes are not yet archived. While the store is working and over a quarter of the backlog is used,
a member's new work waits if its part is over three times the room that is left (`sequencer/src/replica/shares.rs`). One member alone stops at three quarters, and then goes at the store's pace. What it calls votes or urgent has a higher limit, which it alone cannot
push to `backlog_bytes` either. Its node answers `OVERLOADED`, and `ARCHIVE_FAILING` names it.

**The tests.** `a_member_that_writes_to_itself_faster_than_the_store_accepts_has_no_others_work_refused` was expected to fail. It passes, and now looks for the alarm too.
`nor_in_another_lane_and_it_goes_on_once_the_store_has_caught_up` is beside it in `sequencer/src/tests/quotas.rs`.
At first a revocation that was over its share was passed over, so that its issuer learnt of it late, which the simulator found. See `an_urgent_submission_that_is_over_its_share_of_the_backlog_waits_and_is_not_passed_over`.

**The cost.** An honest member that writes most of the log is refused somewhat before the others when the store is slow. The rule is off while the store is away or failing, so that the ledger goes on for all of `backlog_bytes`, as it is promised to.
Only its quota then bounds how much of that time one member can use up.
