# Bug 404: a counterparty could make an instruction and a mandate irrevocable

**How it showed.** A member wrote to itself until the sequencers' spare room was full, and never said how far its disk reached. From then on a party that had
dealt with it could neither cancel an instruction that named it, nor revoke its mandates. The member then lifted the block, and used both.

**The cause.** A cancellation or a revocation was one submission, for the party's own node and for every other node concerned. The leader passes a whole submission over
if any recipient is too far behind. It also holds a sender's whole queue while any recipient has too much unread. So each recipient had a veto.
A node that was held for missing legs asked all participants in one submission, and could be stopped in the same way.

**The fix.** There is a third class of submission, `Urgent`, with a lane of its own from the outbox to the leader's queue.

- It never waits for another member. If a recipient has no room, the leader passes it over, and goes on to the next.
- A cancellation, or a change of mandates that only revokes, is sent as two alternatives under one tag. The second is for the party's own node alone, and is taken only if the first was
  passed over. It stops every later trade, since none commits without that node's approval.
- The node then stores a row for each other node concerned, and tells each in a submission of its own until the log shows that it has. A late revocation is an ordinary
  compare-and-set, so it cannot undo a later grant. A grant that overtakes it carries it along, so that the issuer starts the total afresh as the grantor does.
- When the spare room is full, each sender may still have 256 KiB of urgent envelopes kept for each recipient. So answers reach a held node, which is always behind.
- A held node asks each participant in a submission of its own.

Bugs [315](315-cancellation-over-quota.md) and [316](316-revocation-over-quota.md) are the quota's part of the same design.

**The tests.** `crates/simulator/tests/hostile/withdrawals.rs` has the nodes' part, and `a_member_that_has_no_room_keeps_a_held_node_from_asking_no_other` the held node's.
`crates/sequencer/src/tests/urgent.rs` has the leader's part and its bounds. The script `checks/breaches/404-counterparty-makes-an-instruction-irrevocable.py` now holds.
It speaks the inner protocol, so it now offers format version 2 as well as 1 in its handshake, and still shows the bug at `544b398`.

**The cost.** The protocol has a new class, three new notices and a third count in the leader's status. A participant's store has two new tables, and the spare copies a new field.
Each cancellation and revocation is sent twice, though it is sequenced once. The spare room can grow by 256 KiB for each pair of a sender and a member that is behind, and a sender can have 16
more envelopes unread at a reader. When the second alternative is taken, an issuer's node hears a round trip later, or once it has room. Until then it may still look at the party's funds
for a request that the party's own node rejects.

**A case that the fix missed.** A node that [makes its cancellations and revocations again](415-what-was-taken-back-counted-again.md) after `resume-log` sent only the first alternative. It neither votes nor answers until the log has them,
so one counterparty that had no room kept it out of service. It now sends both. `a_member_that_has_no_room_keeps_no_node_from_repeating_what_a_resumed_log_has_lost` fails without that.
The share for urgent envelopes also opened [bug 491](491-a-small-envelope-kept-large-ones.md).

**With the fix taken out.** Four tests in `withdrawals.rs` fail when a revocation has no alternative for the node alone.
