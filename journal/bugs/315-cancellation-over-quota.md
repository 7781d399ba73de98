# Bug 315: over its quota, a member could not cancel an instruction

**How it showed.** `CancelInstruction` failed at once with `OVERLOADED` while the member's quota was used up, although the documents said that it would wait. The node went on confirming
others' trades meanwhile, so what the party wanted to take back could still be used.

**The cause.** A cancellation was sent as new work. Once anything of the member's had waited at the leader for its quota, the leader told the outbox to shed all new work.
What did get out stood in one queue behind the rest.

**The fix.** A cancellation is now urgent, as [bug 404](404-irrevocable-instructions.md) describes. It has a lane of its own, which is never shed, and which no vote stands behind.
Once the quota is used up, urgent submissions draw on an overdraft of 4 MiB. Half of that is kept for those that a node sends to itself alone, so that answering others cannot use it up.
Grants and read barriers are still new work. But the outbox no longer sheds them while the member is over its quota, so they wait at the leader, as the documents say.

**The tests.** `a_member_over_its_quota_still_cancels_and_revokes` runs real processes. `crates/sequencer/src/tests/urgent.rs` shows the overdraft and its bound, and
`over_its_quota_a_member_turns_away_new_work_and_nothing_else` the outbox. The script `checks/breaches/315-cancellation-refused-over-quota.py` now holds.

**The cost.** A member can put 4 MiB more into the log than its quota allows, and repays that before it sends new work. A member whose quota is under 1 KiB a second can send urgent
submissions at that rate. The simulator's witness of quotas allows as much, for urgent submissions alone.

Since [bug 743](743-the-overdraft-went-beyond-the-quota.md) the overdraft is a part of the quota, and has no least rate.
