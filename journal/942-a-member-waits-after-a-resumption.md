# Bug 942: after a resumption, a member with new keys can wait for its operator

**This bug is open.**

**How it shows.** Seed 58081000516 of the simulator failed, as the only one of 30,000 at `fe12ef6`. A member lost its disk, was restored, and had new keys. The log, which had been pruned, was then resumed from an offset before the backup that the member had restored.
The member set its store aside, as it should, and then waited for its operator to [name a backup](../docs/recovery.md#after-a-rotation).

**What causes it.** That has not been traced. The first backup that its new keys vouch for is from after that offset, so it seems that none of those that could serve has a voucher.

**What was tried.** Nothing yet.

**Which test shows it.** `a_member_with_new_keys_comes_back_though_the_log_was_resumed_from_before_its_vouched_backups`, in `simulator/tests/seeds.rs`, is expected to fail.
