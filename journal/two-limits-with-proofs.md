# Two limits with proofs

That the sequencer can tell a revocation ([891](bugs/891-a-revocation-can-be-told-from-other-notices.md)), and that a waiver waits for a silent member ([892](bugs/892-a-waiver-waits-for-a-hostile-member.md)), are limits and no longer known issues.
Each follows from promises that matter more. Both arguments are a model's, and are set out here so that another reader can attack each step.

## The sequencer can tell a retraction

A *retraction* is a revocation, a cancellation, a hold or an earlier deadline.

1. A member puts no more into the log than its quota allows.
2. A member's honest node gets a retraction into the log within a bounded time, even if its quota is used up or a reader has no room, up to the overdraft.
3. The sequencer decides what it takes, and when. It reads nothing, and may lie about quota and room.

**Claim.** A sequencer that wants to can learn whether a member's next notice is a retraction.

**Proof.** Let it say that all of the member's quota is used but the overdraft, which it may by 3. Take two runs that agree up to here. In one, the party then grants without end, and in the other it first revokes.
If the node sends grants into the overdraft, then enough of them use it up, and a revocation after them breaks 1 or 2. So after some number of grants it sends nothing. Start both runs from that point.
By 2 the node sends in the one, and not in the other, and the sequencer sees which. No class, size or padding enters into this.

**What could evade it.** Cover traffic: the node sends at a fixed pace whether it has anything to say or not, and a retraction takes the place of a dummy. The proof then fails at "sends nothing".
But a retraction goes to the grantee's and the issuers' nodes too, so the dummies would have to go to every member that a retraction could name, for ever, out of the same quota, and a retraction would wait for its slot.
At one slot a second, 512 bytes and 150 members, each member writes 6.6 GB a day, and all together about five times what the market is sized for. So the claim is about nodes that are silent when they have nothing to say.

**What it shows.** That a member took something back, when, and towards which members. It shows no party, instrument, amount or trade.

**Tried on paper.** A lane that every small notice uses while there is room. It hides retractions from a sequencer that only watches a calm ledger, and not from one that acts as above. It also lets grants use up the room.

## A waiver cannot free a node from a silent member

A thief with a member's keys has committed a trade whose legs the real node was never sent. The node asks the others, and governance may waive what nobody has.

1. If an honest member has a missing leg, the robbed node ends up applying it. Otherwise its books differ from its issuer's for good.
2. An honest member may be down for any length of time.
3. The robbed node cannot tell who has the leg, since that is in the view which it lacks.

**Claim.** No rule lets the node go on, after a waiver that does not name the members to pass over, while a member has not answered.

**Proof.** In one run, member M is hostile, has no leg, and stays silent. In the other, M is honest, has the leg, and is down, which 2 allows for as long as we like. By 3, the node has read the same log and the same waiver in both.
If it goes on at some offset in the first, it does so in the second, without the leg, against 1. A time limit was such a rule, and was [bug 180](bugs/180-a-waiver-gave-up-legs-of-a-node-that-was-down.md).

**What could evade it.** Only a fact from outside the log: which member is hostile. Governance states that by suspending it, and the node then goes on. A waiver with a list of members would say the same in other words.
A node could also go on, and apply the leg late. But it has voted on its balances meanwhile, and its history between the two offsets would be false.

## Tests

Each had a test that was expected to fail. They now assert the limit itself: `a_revocation_takes_the_urgent_lane_and_no_grant_uses_up_its_room`, and
`after_a_waiver_a_node_waits_for_a_member_that_never_answers_until_that_is_suspended`, which also checks the way out.

## A second reading

[Another model](reviews/review-the-proofs-of-the-limits.md) found that 891 is proved only while quota or room is lacking, and 892 only for the trade's confirmers. The rest of each is a known issue again.

The rest of 891 has since been [fixed](bugs/891-a-revocation-can-be-told-from-other-notices.md#the-fix), and its tests assert both the promise and the limit.
