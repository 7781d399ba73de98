# Bug 891: the sequencer and the object store can tell that a member revokes or cancels

**This is now a limit, [with a proof](../two-limits-with-proofs.md#the-sequencer-can-tell-a-retraction).** It breaks promise P5 as that stood at `544b398`, when SECURITY.md did not list this among what traffic reveals.

**How it shows.** A cancellation or a revocation is an *urgent* submission, and other notices seldom are. Each is also followed by an upload to the object store. So both learn when a member takes something back. Neither learns the party, the grantee, the instrument or the trade.

**What causes it.** The fixes of [404](404-irrevocable-instructions.md) and [415](415-what-was-taken-back-counted-again.md).

**Why it is not fixed.** A member that is over its quota, or whose counterparty has no room, must get its revocations into the log while its grants and instructions are held back. Whichever of the two does the holding back, the sequencer sees which notices pass,
and it can bring that state about whenever it likes. Sending other notices as urgent too would hide nothing then, and would let them use up the room that is kept for revocations. Only cover traffic would hide them, and it would count against the same quota.
Without the lane a counterparty can make a mandate irrevocable, and without the upload a revoked mandate can count again. Both lose money, and are worse.

**A second reading,** by a model that had not written the above, finds that it stands. It tried a lane that every small notice uses while there is room. The sequencer decides when there is none, and what is still sent then is a retraction.

[A later reading](../reviews/review-the-proofs-of-the-limits.md) found that the proof covers only a part. The rest is among the known issues.
