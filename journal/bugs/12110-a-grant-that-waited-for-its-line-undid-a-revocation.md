# 12110: a grant or a release that waited for its line undid a later revocation or hold

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A job's grant and release began while its line was down. The desk revoked and held 3 s later. When the line came back, the job's calls undid both.

**The cause.** The libraries promise the start of their call as `as_of`. They gave the offset of the first read that succeeded, after any number of retries.

**The fix.** All three take the call's age off the node's clock in that answer. The result is never above the answer's offset, nor below what the client had seen when the call began.
To fail a call whose read needed a retry was the other option. It misses a single try that is slow, as after a pause of the node, and fails calls that no change has crossed.

The answer's own way back makes the call seem older than it is. So that a change which another client confirmed just before is no conflict, 0.5 s is allowed for that.

**Which tests show it.** `a_release_that_waits_for_its_node_lifts_no_hold_that_came_meanwhile` in `harbourline/tests/api/cut_off.rs`, its like in Python's
`test_retractions.py`, `openingThatWaitsForItsNodeCoversNothingThatCameMeanwhile` in Java, and the script 12110.

**What it cost.** No further call. If an answer takes over 0.5 s to come back, another client's change from just before the call can give a needless `ID_CONFLICT`.

**The second fix.** A change in a call's first 0.5 s could still be undone. The allowance is gone with [a change of design](../what-a-release-has-seen.md), and a conflict has the start reckoned again.
The tests' desk now acts after 50 ms, and `test_a_slow_answer_does_not_make_a_release_conflict_with_the_hold_before_it` shows the other side.
