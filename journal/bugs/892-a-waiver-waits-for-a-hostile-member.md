# Bug 892: a waiver does not free a robbed node while a member withholds its answer

**This is now a limit, [with a proof](../two-limits-with-proofs.md#a-waiver-cannot-free-a-node-from-a-silent-member).** At `544b398`, SECURITY.md promised that governance's waiver ends such a node's wait.

**How it shows.** After the waiver the node still waits for every participant to say that it lacks the leg. A hostile one can stay silent. The node names it, and goes on once governance has suspended it.

**What causes it.** The fix of [180](180-a-waiver-gave-up-legs-of-a-node-that-was-down.md).

**Why it is not fixed.** A hostile member that stays silent leaves the same log as an honest one that is down and has the leg. The robbed node cannot tell who has the leg either, since that is in the view which it was not sent.
So any rule that goes on without the first also gives up a payment that the second would have supplied, and the node's books are then wrong for good. A time limit was such a rule, and was bug 180. Only governance can know which member is hostile.

**What to do.** Bring back or suspend the members that the node's health names.

**A second reading,** by a model that had not written the above, finds that it stands. It tried a waiver that names the members not to wait for. Governance must then still say which one is hostile, and a suspension says that already.

[A later reading](../reviews/review-the-proofs-of-the-limits.md) found that the proof covers only a part. The rest is among the known issues. `a_waiver_waits_for_no_member_that_had_no_part_in_the_trade` shows it, and is expected to fail.
