# Bug 955: a cancelled instruction "may have settled, or may yet"

**How it showed.** A party cancelled, and instructed a corrected amount under the same id. It got `ID_CONFLICT` with that advice, where the documents promise `CANCELLED`.

**What caused it.** `desk/standing.rs` compared the terms before it looked at the state, for other legs, for the other kind of time, and for a `Submit` or a `Coordinate`.

**How it was fixed.** All of those now ask one function what the claim on the id means. A cancelled one gives `CANCELLED`. One that ran out of time keeps the documented `ID_CONFLICT`, but says that it did not settle and that a new id is needed.

**Which test shows it.** `no_call_under_an_id_that_is_cancelled_or_expired_is_told_that_it_may_settle` failed without the fix. The transcript `mismatched_instructions.txt` had asserted the wrong code. Simulated clients now try other terms after each cancellation.
