# 219: three smaller wrong answers

**How it showed.** They were found by reading. A listing of mandates could go back after a move between replicas. `Coordinate` said `REFUSED` while the coordinator's own instruction stood, against
the API's promise. And `feed --accept-gaps` could stop with `OFFSET_ABANDONED`.

**What caused it.** `ListMandates` had no minimum offset. An expired coordination looked only for a trade under its id. The start of a node's history is reckoned by the clock, so after a disaster it
passes through the offsets that were given up, and `HISTORY_PRUNED` named one of them as the place from which to go on.

**How it was fixed.** `ListMandates` takes a `min_offset`, and the libraries give the latest offset that they have seen. An expired coordination fails with `ID_CONFLICT` while the coordinator's own
instruction stands, and says to coordinate again or to cancel. If that instruction has at most 3 s left, the call waits, and is then refused. `HISTORY_PRUNED` names the end of the abandoned range, for every client. If an
offset is given up after the node has named it, the feed starts again.

**Which test shows it.** `a_listing_of_mandates_waits_for_an_offset_that_the_client_has_seen` is in `harbourline/tests/api/lagging.rs`, and failed with the wait taken out. `a_coordination_is_not_refused_while_the_coordinators_own_instruction_stands` and
`pruned_history_is_never_said_to_begin_at_an_offset_that_was_given_up`, in `simulator/tests/hostile/ids.rs`, failed without their fixes. The feed itself was later run once into such a range, of 25 s. It recorded a gap up to the range's end, and its balances were the node's. Its fresh start is in `a_feed_starts_afresh_if_the_end_of_its_gap_is_given_up_before_it_has_read_there`, in `harbourline/tests/feed/main.rs`. With that part of the fix taken out, the feed ended with `OFFSET_ABANDONED`.

**What it cost.** `ListMandatesRequest` has a new field. A `Coordinate` can now end with an error where it was refused before.

**A case that the first fix missed.** `REFUSED` was still said of a `Coordinate` whose settle-by time had passed while the coordinator's own instruction stood, and of the coordinator's `Instruct` while its
coordination stood. Both now have the same rule. `nor_is_either_of_its_roles_with_a_settle_by_time_while_the_other_stands` in `simulator/tests/hostile/ids.rs` failed without it. The simulator's back offices
make such calls. They now accept `ID_CONFLICT` for a call whose time has passed, if the same party has a later time under that id.
