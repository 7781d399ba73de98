# Bug 180: a waiver gave up legs that an honest node had

**How it showed.** The journal of [bug 413](413-a-waiver-for-each-commit.md) named it, and three tests then showed it. A thief made a commit whose leg nobody had, and then a payment of 9 EUR whose leg only the issuer's node had.
Governance waived both. The robbed node never applied the payment, and showed 100 EUR where its issuer showed 91. That happened if the issuer's node was down during the survey, if it went down after it had answered, or if it was itself held at an earlier commit.

**The cause.** The survey took 6 s of silence to mean that a node had no legs, and gave up on a node that had some after 330 s. A node that was held said that it had none of the commits that it had yet to read.

**The fix.** Silence is no answer any more (`participant/src/core/waivers.rs`).

- Every node answers a survey. It says that it has no legs of a commit only if it has read that commit. The answer names the survey by a hash, so that one to a thief's list cannot pass for it.
- The robbed node gives up legs only once every other participant has given its own, or has said that it has none. It asks again at least every 30 s, and its health names the members that it has yet to hear from.
- Only a member that governance has suspended is held to the 6 s and the 330 s. So a hostile or lost member cannot hold the node for ever, and the decision to go on without it is governance's.

**The tests.** `a_waiver_gives_up_no_leg_of_a_node_that_is_down` and the two tests after it, in `crates/simulator/tests/hostile/missing_legs.rs`, fail without the fix, and the next one fails without the hash. Three older tests there now suspend the hostile member, whose node
never answers. The test of a waiver in `crates/harbourline/tests/hostile/thief.rs` demanded the loss, as it waived a leg while both nodes that had it were down. It now sees them named, and suspends them.

**The cost.** While any participant is down or does not answer, a waiver takes effect only once that member is suspended. If all answer, it takes one round trip where it took 6 s. Two nodes that are held at the same commits go through them
at about one a second, unless one of them is suspended meanwhile. The answer has another format.

**A second reader** went through twins with different histories, nodes that are held at the same commit or an earlier one, members that were admitted later, and a thief's surveys. That was by reading, and found no leg given up that a node which counts still has.
The changed tests are as strict. They wait no longer than before once the silent member is suspended, and two of them now also check that the node holds on until then.
