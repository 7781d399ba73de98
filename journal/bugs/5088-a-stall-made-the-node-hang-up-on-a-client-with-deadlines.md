# 5088: after a stall, the node hung up on a client whose calls have deadlines

**Who found it.** A model-run test with a plain `grpc-java` client.

**How it showed.** The node stood still for 1.5 s, and the client gave up 100 calls meanwhile. On waking, the node closed the connection with `ENHANCE_YOUR_CALM`.
The stream of updates ended, and live calls failed with a bare `RESOURCE_EXHAUSTED`, which otherwise means overload.

**The cause.** `h2` takes more than 20 streams that were reset before it had handed them on for an attack. The node had raised its other limits, and not that one.

**The fix.** A connection may have as many such streams as it may have calls in progress. One that was reset costs no more than one that is open.

**Which test shows it.** `calls_that_are_given_up_during_a_stall_end_no_other_on_their_connection`, in `harbourline/tests/api/grpc.rs`.
