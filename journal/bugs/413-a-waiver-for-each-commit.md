# Bug 413: a thief made thousands of commits that each needed a waiver

**How it showed.** With a member's keys and no accomplice, a thief made 2,000 commits of legs that nobody has in a quarter of a second. After a rotation, and waivers of the first and the last, the node was held at the second.

**The cause.** A waiver named one request. Besides, the node read ahead to the waiver afresh for each such commit.

**The fix.** A waiver covers every request up to its offset that was decided before the waiver was sequenced. So no offset, however large, waives a later theft. A held node names the last request that it has seen decided, for the operator to give.

Closing all those gaps at the waiver would lose legs that honest nodes have, since the node has asked only about the first. So `participant/src/core/waivers.rs` does this:

- The node surveys all participants for 6 s, about the next 1,024 verdicts at once. Each that has legs of some for it says of which. A node answers only about requests that governance has waived.
- The node asks for those legs as before. A member that says it has one, and has not given it after 330 s, is not waited for again under that waiver.
- The node gives up the rest in a notice to itself. A gap closes at that notice, so every replica and replay applies the same legs.
- One search shows which of the later gaps nobody has offered anything for, and the node does not read ahead for those again.

The node also read its member's votes over a new connection for each such commit. One read now serves the commits of a batch that follow within 5 s.

**The tests.** `a_few_acts_of_governance_free_a_node_however_many_commits_a_thief_has_made` runs real processes, and fails without the fix. In `crates/simulator/tests/hostile/missing_legs.rs`, one new test mixes commits whose legs the issuer has with
commits whose legs nobody has, and another has a member that claims legs falsely. `only_governance_ends_the_wait_for_a_leg_that_no_honest_node_has` now shows that a waiver of an earlier offset frees nobody, where it named a later one, and lets the survey's time pass.

**The cost.** There are three new notices. A waiver takes effect after 6 to 8 s for each 1,024 commits, where it was at once. A node that was down or held during the survey was taken to have no legs. That lost legs, and is [bug 180](180-a-waiver-gave-up-legs-of-a-node-that-was-down.md), whose fix keeps the two time limits only for suspended members.
Commits of which an honest node does have legs are still fetched one at a time, at that node's rate limit, and the node reads ahead for each of those.
