# 2304: an instruction outlived its coordinator's time

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** The coordinator's own instruction had expired before it coordinated. A side with which it shared no leg went on waiting.

**The cause.** An expiry was told only to the parties that the instruction named.

**The fix.** A coordinator that has named no sides tells each party that alleges to it under that id, once. One that has named them still tells no stranger.

**Which test shows it.** `a_side_expires_with_a_coordinator_that_never_named_the_sides`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** It needs format 6. Each such answer leaves a row. A stranger that guesses such an id, and instructs under it, learns that it is closed.

That is known issue 3733, and `a_stranger_cannot_tell_an_id_that_has_expired_from_one_that_was_never_used` is expected to fail. No rule has both it and the test above pass. Until the sides are named, the coordinator's node reads the same allegement from a true side as from a stranger, so it tells both or neither.

## Again under format 7

The fix of [3733](3733-a-guessed-id-shows-that-it-has-expired.md) stopped answering unnamed parties, and this bug's script was given `sides` so that it passed. That hid three cases in which the coordinator *had* named the side.

| case | why nobody was told | the fix |
| --- | --- | --- |
| The coordinator names the side only in a `Coordinate` that comes after its own instruction has expired. This is the script's case | The call was `REFUSED` from the store, and its list never reached the core | Such a call is answered only once the log has its refusal, with the sides. The core tells each that has alleged, or does so later |
| It names the side only in `sides`, and the side expires | `sides` counted for the coordinator's expiry, and not for the side's | One function, `MatchState::needed`, serves both ways. After 2 s the coordinator asks any such side that it has not heard from, as a coordination does |
| The same, and the coordinator cancels | The cancellation went only to counterparties | It goes to all that are needed |

The script is as it first was. The tests are in `simulator/tests/agreement.rs`: `a_side_expires_with_a_coordinator_whose_late_coordination_names_it`, `a_coordinator_expires_with_a_side_that_it_has_named_only_among_its_sides`
and `a_side_ends_at_the_time_of_a_cancelled_coordinator_that_named_it_only_among_its_sides`.

**A party that the coordinator has named in no call is not its side.** The coordinator's node reads the same log whether that party is meant to take part or has guessed the id. Telling it is 3733. Ending with it would let any member end
any coordinator's instruction, which could still settle without it (`a_strangers_expiry_ends_no_instruction_of_a_coordinator`). It hears from its own counterparties, and until then its status is true: it waits for them.

## The same after a cancellation

A `Coordinate` that came after its coordinator had cancelled, or had closed the id, was answered `CANCELLED` from the store, so its list never reached the core either.
It now waits for the same refusal in the log. While the cancelled instruction's time lasts, the cancellation goes with it, to each side that it names. After that time the core answers them as it does after an expiry.

A closed id has no time of its own, so it takes the coordination's. Our first fix told its sides of an expiry at once, and four of the simulator's seeds found instructions that had expired before any deadline.

`a_side_ends_with_a_cancelled_coordinator_whose_late_coordination_names_it` failed without the fix. A second coordination with other sides still tells nobody, since the first stands and those parties were never sides.
