# Bug 292: `GetTrade` said `UNKNOWN` of a coordination that had been cancelled

**How it showed.** A coordinator cancelled just as its node had made an attempt. `GetInstruction` said `CANCELLED`, but `GetTrade` with an expiry that had passed said `UNKNOWN`, which tells a client to send again. A moment later it said `REFUSED`. That broke promise I10. Nothing moved.

**What caused it.** The attempt was sequenced after the cancellation, and held the id until its verdict. `REFUSED` was said only of an id that no request held.

**How it was fixed.** The node rejects any attempt that comes after the end of the submitter's instruction, so such an attempt no longer stands in the way of the answer (`participant/src/desk/history.rs`). The same goes for an instruction that has expired or has failed for overload.

**Which tests show it.** `a_cancelled_coordination_is_refused_even_while_an_attempt_that_it_overtook_is_in_flight` in `simulator/tests/waiting.rs`, and `checks/breaches/292-cancelled-instruction-is-not-refused.py`.

**What it cost.** Nothing.

**A second reading** found that the attempt cannot commit, but that its abort could follow `REFUSED`. That is [bug 295](295-refused-and-then-aborted.md).
