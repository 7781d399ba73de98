# Bug 407: one member could keep any node silent

**How it showed.** A member left twenty contributions of 4 MB at the cash issuer's node, and then repeated them in envelopes of some 150 bytes. 29 of 179 payments among others committed, and 148 were refused with `NODE_SILENT`.

**The cause.** A node kept a contribution of any size, and read the whole of the stored one for each repeat, only to compare a time in it. A withdrawal read the stored allegement in the same way, even if there was no room to replace it.

**The fix.** It is one with that of bugs [408](408-padded-parcel.md) and [409](409-lapsed-parcel.md). The coordinator's node checks a contribution when it arrives, and drops it unless all of this holds:

- Every leaf is confirmed by the side's own host, and by at most two other participants of the registry.
- There is a parcel for each of those confirmers and for nobody else, and none is larger than its legs can be.
- The parcel for the node itself opens. It has the side, the id, the expiry and the release that the contribution names, and the very legs of its leaves.

An honest contribution can still have 0.9 MB of parcels. So those are stored in a row of their own, which is read only to make an attempt. Filing a repeat and assessing a coordination read a few kilobytes.
A withdrawal reads the stored allegement only once it is sure to replace it, and deciding whom to charge for a row reads no allegement.

**The tests.** `trades_commit_while_their_issuer_is_sent_repeats_of_large_contributions` runs real processes, and all 179 payments committed with the fix. `crates/simulator/tests/hostile/contributions.rs` has each kind of flaw, and the largest honest contribution.
The withdrawals' part had no test at first. `a_withdrawal_that_finds_no_room_has_the_node_read_no_allegement` in `crates/simulator/tests/hostile/allegements.rs` now counts the bytes that the core reads. With either of the two reads put back it counts 263 kB, and fails.

**The cost.** A participant's store has a new table. The coordinator's node decrypts its own parcel once more. A side whose contribution is dropped is not told, since only a hostile one sends such a thing.
