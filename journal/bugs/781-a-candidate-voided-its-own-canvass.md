# Bug 781: a candidate's questions made each of its elections fail

It was found in a second reading of [134](134-a-suspended-follower-takes-itself-to-be-in-touch.md).

**How it showed.** On the cores, with four replicas of five up, 150 ms between any two, and one participant away. The leader's clock was set ahead. One replica then had all three pre-votes in term after term, and never won.

**What caused it.** A candidate that has waited a second for a witness asks all replicas, and they issue new passes when they are asked. Once the first election had failed, that second was always over. So the first pre-vote of each round
started the questions, and the last one, a moment later, started a canvass under passes that the questions had just made void. The write of the new term then ended the round of questions, so the next had a new nonce, and did the same.

**How it was fixed.** The second begins again whenever the candidate has let its pre-votes through (`unvouched_since`, in `replica/candidacy.rs`).

**Which test shows it.** `four_replicas_of_five_that_are_far_apart_elect_a_leader_after_a_clock_has_jumped`, in `sequencer/src/tests/reverted.rs`, fails without the fix. Its case still halted with the fix of [780](780-votes-in-touch-were-not-counted.md) alone.

**What it cost.** If an election that was vouched for fails, and the next is not vouched for, all replicas are asked up to a second later.

**A second reader** found no fault, by reading. The second begins again only when an election has been vouched for, so one that is not still comes to ask all replicas. The test was seen to fail with the fix taken out.
