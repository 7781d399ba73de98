# 2504: an older node dropped a hold

**Found by** an independent, model-run test of upgrades.

**How it showed.** `instruct --hold` at a node of format 4 exited with 0, and the payment settled at once.

**Cause.** Protobuf passes over unknown fields, and no client asked which release it was calling. JSON has always refused them, so Python
was safe.

**Fix.** A node now walks each gRPC request against its descriptor, and refuses a field that it lacks, at any depth. On an exchange only
that call fails.

Released nodes cannot be changed, so the Rust and Java libraries list the fields that formats 5 and 6 added. Before they send one, they ask
the node for its release, once on each connection. They try the twin if it is too old, and otherwise fail with `INVALID_REQUEST`. A node of
format 4 also passed over the names of a look-up, so the Rust library narrows its answer.

A `change_id` or `as_of` that a library, the command line or the gateway adds by itself does not count. To refuse for its sake would have
stopped every hold and cancellation until the node was upgraded.

**Test.** Two tests in `crates/harbourline/tests/api/other_releases.rs`, and `nodeOfFormatFourIsSentNothingThatItWouldPassOver` in Java,
failed before, and pass. They use stand-ins for the old node. Those for format 5 were not run without the fix. The tester's script holds
with the real release.

**Cost.** One more pass over each request, which was not measured, and one call on each connection. A node of format 5 keeps its own faults
with repeated changes. A proxy that spreads one connection over replicas of two releases defeats the check.
