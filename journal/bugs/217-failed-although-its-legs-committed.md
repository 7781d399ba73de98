# 217: after a theft, an instruction showed as failed although its legs had committed

**How it showed.** It was found by reading, and an existing test demanded the wrong answer. New tests then showed it, and that an instruction could stay in flight for ever.

**What caused it.**

- A request that was no attempt failed the open instructions under its id at once, although its view could be a decoy for the true attempt.
- A stolen commit settled an instruction only if it was open, and if a hash of legs and named sides together agreed. The node does not get the sides with legs that it has had to ask for.
- A stolen commit took the id from a request in flight, whose abort then ended no instruction.

**How it was fixed.** Such instructions now fail with the request's outcome, and not before. After a theft, a commit settles exactly the instructions whose legs it moves (`end_attempt` in `participant/src/core/instructions.rs`).
An attempt is ended by its own request, even if that has lost its id.

If the instruction had been cancelled or had expired, the thief forces a choice between a final state that changes and one that is false. It shows as settled, as the id already shows its first commit. A client left with the false state would pay again.

**Which tests show it.** In `simulator/tests/hostile/missing_legs.rs`: `an_instruction_whose_legs_committed_unseen_has_settled_and_never_shows_another_end`, which replaces the test that demanded `ID_CONFLICT`, and the two after it.

**What it cost.** The stored flight and instruction changed their format, and an instruction that names its sides takes 32 bytes more. `ID_CONFLICT` is shown one round later.

**A case that the fix missed.** An instruction took its answer from whichever trade its id showed, and after a theft that may be another. A party whose attempt had committed under an id that a thief had used first
was told `REFUSED` when it repeated its `Instruct`, if the thief's trade did not name it. Obeying that would pay twice. If the thief's trade did name it, the party was given that trade's legs as its own. And an instruction that had failed
was answered with a later stolen commit of other legs. The answer now comes from the instruction's own last attempt (`Desk::last_attempt`). `an_instruction_that_settles_under_an_id_which_shows_another_commit_answers_with_its_own`
and the test after it fail without that. `GetTrade` and `GetReceipt` still give the id's first commit.
