# 3640: two sequencers that were moved during a halt never met

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Two of four were lost, and both were moved as the manual says. The ledger stayed halted with all four running.

**Cause.** A move during a halt was noted only in the replica's own file. So the second replica was given the first one's lost address.

**Fix.** The command notes the address in `cluster.toml` and the records at once. An address gives no authority, so that needs no approval.

**Test.** `sequencers_that_are_moved_during_one_halt_are_found_by_each_other_and_by_governors` fails without it. The script holds.

**Cost.** If such a move is given up, the replica must be moved back, or the governors' files keep the wrong address.
