# 203: the library said "this send did not go out" of a send that settled

**How it showed.** One replica sent an instruction, and said `UNAVAILABLE` when the sequencers stalled. The library turned to the twin, and passed on its `NOT_READY`. The trade then settled.

**What caused it.** The library remembered that a try might have gone out only if its connection had broken, and only within one round of the replicas.

**How it was fixed.** All the tries of one call share a `Doubt` (`client/src/doubt.rs`). A broken connection, a timeout, `UNAVAILABLE`, `INTERNAL` or `PENDING` raises it, and a failed dial does not.
The error passes through it last. Once it is raised the code is `UNAVAILABLE`, and the message has the last cause, the id and the expiry. Only the codes that say what the log holds under the id, such as
`ID_CONFLICT` and `TOO_LATE`, are kept. Trades, instructions, coordinations, cancellations and changes of mandates all go this way, and the Python client has the same rule.

**Which test shows it.** `a_twin_that_is_not_ready_does_not_hide_what_the_first_replica_sent` in `harbourline/tests/api/doubt.rs` got `NOT_READY` without the fix. A unit test in `doubt.rs` goes through every code. The script 203 holds.

**What it cost.** A caller is told `UNAVAILABLE` in some cases in which nothing did go out, as when a connection had been dead since before the call.
