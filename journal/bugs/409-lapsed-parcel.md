# Bug 409: one parcel that had expired stopped all retries at the coordinator's node

**How it showed.** A side sent one contribution whose parcel for the coordinator's node had expired long ago. A funded payment among others, whose first attempt was turned away, then expired with no attempt.

**The cause.** An attempt takes the earliest expiry of the parcels that the coordinator's node can read, and the node had looked only at the contribution's own. So it took the attempt for lost as soon as it was sent, and made it again ahead of every other repeat.

**The fix.** The node [checks a contribution when it arrives](407-costly-repeats.md), and drops one whose parcel has another expiry than the contribution. No attempt is made of a contribution that has lapsed.

**The tests.** `a_side_whose_parcel_has_lapsed_holds_up_no_other_instruction` runs real processes, and `a_contribution_whose_parcel_says_something_else_is_dropped` the cores. Both fail without the fix.

**The cost.** That of bug 407.
