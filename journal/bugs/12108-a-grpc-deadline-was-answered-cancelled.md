# 12108: a gRPC deadline was answered `CANCELLED`, and the trade committed

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A raw client's `Submit` ran into its deadline. The node answered with the status `CANCELLED` and no problem, and the payment committed.

**The cause.** tonic's server enforces `grpc-timeout` outside all of our layers, and calls it a cancellation.

**The fix.** That timer cannot be turned off, and reads the header before a layer could remove it. So the node's own goes off 2 ms sooner. It gives the problem `UNAVAILABLE`.
At first that came under the status `DEADLINE_EXCEEDED`, as the client's timer would give it, and the outside check found that each code has one documented status.

**Which tests show it.** `a_call_whose_deadline_passes_is_told_that_its_outcome_is_open` in `participant-node/src/deadlines.rs`, and the script 12108, which alone shows that the timer comes first.

**What it cost.** A call with a deadline has 2 ms less, and one more timer.
