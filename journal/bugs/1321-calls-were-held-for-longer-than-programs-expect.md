# Bug 1321: calls were held for longer than programs expect

**How it showed.** A [second reading](../reviews/review-admission-and-api.md) found three surprises for a program that follows the documents of `72e20d23`. Under overload, a call with 10 s to spare was held for up to 20 s
before it was opened, and as long again before it was sent. Its token was not checked again. And a cancellation that overtook it got `UNKNOWN_INSTRUCTION`, after which the instruction went in.

| question | option | verdict |
| --- | --- | --- |
| who is held for long | Nobody | A refused call loses its place in line, so the sides of a burst would get in at different times |
| | Whoever has a long gRPC deadline | Calls of an exchange and of the JSON API have no deadline of their own |
| | **Calls that are marked `patient`, and only before they are opened** | Chosen. All others keep the old 1.5 s |
| what a cancellation does | It has the held call refused | The libraries would send that again, and it would go in |
| | It answers the held call with `CANCELLED` | That code says what the log holds, and the call may be a repeat of one that has settled |
| | **It ends the deferral, and waits until the log has the instruction** | Chosen. Its answer is then true, even if that is `TOO_LATE` |

Amendments and offers had the same gap, and have the same rule. The token is checked after each wait.

**What that left.** A cancellation at the other replica knew nothing of the held call, which then went in. Now a cancellation that finds nothing [closes the id](../judging-a-change.md).

**Which tests show it.** The three in `participant-node/src/deferred_calls.rs`, and `a_cancellation_that_comes_before_its_instruction_closes_the_id`.
