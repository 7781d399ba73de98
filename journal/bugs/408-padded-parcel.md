# Bug 408: a hostile side could shut its coordinator's node out

**How it showed.** A side padded the parcel for its own node to 4 MB, named an old release in the others, and reported its reading late. Of the coordinator's 159 payments to somebody else, 17 committed, and 113 were refused with `OVERLOADED`.

**The cause.** The coordinator's node forwarded parcels of any size, and each such attempt held its whole queue at the leader. Its own core then took the request for a duplicate, since the parcel's release was older than the contribution said.
So the attempt was never counted, and the node made it again until the settle-by time.

**The fix.** The node [checks a contribution when it arrives](407-costly-repeats.md). No parcel is larger than its legs can be, and the node's own parcel must name the contribution's release. So every attempt that is sequenced counts towards the 100.
A side can still declare 64 legs with long memos. Its node then gets [a pace for that sender](326-one-slow-link.md) if it lags, and [cancellations](404-irrevocable-instructions.md) pass in any case.

**The tests.** `a_side_with_padded_parcels_holds_up_no_other_business_of_its_coordinator` runs real processes. With the fix all 159 payments committed, and the revocation and the cancellation were taken.
`a_contribution_with_a_parcel_that_its_legs_do_not_account_for_is_dropped` and `a_contribution_whose_parcel_says_something_else_is_dropped` both fail without it.

**The cost.** That of bug 407.
