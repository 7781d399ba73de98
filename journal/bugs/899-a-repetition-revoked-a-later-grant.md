# Bug 899: a repeated revocation undid a grant that was on its way at the order

**How it showed.** A second reader of [282](282-a-grant-was-answered-and-then-undone.md) suspected it, and it was then shown in two halves, on the sequencer's cores and on a participant's.
A replica that had not read a revocation sent a new grant while the log stood still. The log was resumed within the ten seconds for which that send lasts, and had the grant before the twin had repeated the revocation. So the later grant was revoked.

**What caused it.** Only an order that went on from the archive waited for such sends to lapse.

**How it was fixed.** Every order does. A send lapses ten seconds after the offset that its node has read, and a node that has read beyond the kept log is not let in. So the resumed log has nothing that was sent without knowing of the loss.
The wait comes before the offset is named, so that a member who connects meanwhile cannot [make it rise](142-the-offset-rose-after-the-dry-run.md) between the two commands.

**Which test shows it.** `nothing_that_a_member_has_sent_before_an_order_gets_into_the_resumed_log`, in `sequencer/src/tests/resumption.rs`, failed without the fix.

**What it cost.** `resume-log` names no offset until the end of the kept log is ten seconds old. Four tests that asked once now ask again while the replica says that it is waiting, as the command does.

**A second reader** accepted the four changed tests, whose assertions are the same. The participant's expected failure was removed, as the log that it built can no longer arise.
By reading, no send outlasts the wait, whether the order goes on from a disk, from the archive or for want of a witness.
