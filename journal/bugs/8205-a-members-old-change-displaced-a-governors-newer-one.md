# 8205: a member's old change displaced a governor's newer one

**Who found it.** [A reading](../reviews/review-tests-freezes-and-the-bookkeeper.md) of the fix of 8202. No release had it.

**How it showed.** One order gives a change up, and a rotation takes its place. The log is lost again, and the honest nodes are away. A member hands in the old change, and the governor's copy of the rotation is passed over.

**The cause.** There were two kinds of copy, and only a member's could prove its age. Whichever kind won, some sequence was wrong: this one, or 8202.

**The fix.** A governor's link keeps attested copies and hands them in, just as a node's does, and the replica waits for a governor as for a node. So one rule serves all: the newest attested copy wins.
Copies without an attestation, as from older formats, only follow the end of that chain.

**What lost.** The reading proposed that a governor's copy win if it is valid and newer. But its age would be the governor's own word, so one governor with an approved proposal could have dropped its own removal.

**Which test shows it.** `a_members_old_change_does_not_displace_a_governors_newer_one_after_two_lost_logs`, among the sequencer's. It fails if governors are not asked.
