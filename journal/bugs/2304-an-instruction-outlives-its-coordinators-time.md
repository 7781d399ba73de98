# 2304: an instruction outlived its coordinator's time

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** The coordinator's own instruction had expired before it coordinated. A side with which it shared no leg went on waiting.

**The cause.** An expiry was told only to the parties that the instruction named.

**The fix.** A coordinator that has named no sides tells each party that alleges to it under that id, once. One that has named them still tells no stranger.

**Which test shows it.** `a_side_expires_with_a_coordinator_that_never_named_the_sides`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** It needs format 6. Each such answer leaves a row. A stranger that guesses such an id, and instructs under it, learns that it is closed.

That is known issue 3733, and `a_stranger_cannot_tell_an_id_that_has_expired_from_one_that_was_never_used` is expected to fail. No rule has both it and the test above pass. Until the sides are named, the coordinator's node reads the same allegement from a true side as from a stranger, so it tells both or neither.
