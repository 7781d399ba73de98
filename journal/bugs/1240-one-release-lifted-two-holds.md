# 1240. One release lifted two holds

**Found** in a second reading of `commands/amendment.rs`.

A call that amends compares the instruction with what it asks for, and sends the amendment whenever the two differ. Suppose that it releases a hold at a replica that lags. The party sees the release
at the twin, puts the hold on again, and is told that this has succeeded. The first replica then reads both in one batch. Its call found a hold, and released it again, so the trade settled.

**The fix.** The amendment already carried the nonce of the call's read barrier. It now carries one of its own, so the call can tell that the log has its amendment. It then answers with the present status,
and sends nothing more. A hold is still sent again, since its answer promises that nothing settles. `ChangeOffer` had the same loop, and has the same rule.

Failing with `ID_CONFLICT` whenever the revision has moved would be simpler. But a release and a new priority that merely cross would then fail for no reason.

**The test** is `a_release_that_has_taken_effect_does_not_lift_a_later_hold_as_well`, in `simulator/tests/controls.rs`.

**What that left.** A node remembers its last 256 barriers. A call that slept through more amendments than that took its release for lost, and sent it again.

**The second fix** needs no memory. To take effect and be undone takes two revisions, so a call sends nothing once the revision is two past the one that it sent for. If the node still has its barrier,
it answers as above, and if not with `ID_CONFLICT`. Two amendments that merely cross still both succeed. A longer memory would only have moved the limit, and a nonce in the record is overwritten by the later hold.
`a_release_that_sleeps_through_hundreds_of_amendments_does_not_lift_a_later_hold` failed without it, for an instruction and for an offer.
