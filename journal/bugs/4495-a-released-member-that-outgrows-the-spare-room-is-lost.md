# 4495: a released member that outgrows the spare room is lost

**Who found it.** It was left by the fix of [4043](4043-a-released-member-was-lost-to-a-full-disk.md), and a model-run test of such remainders showed it.

**How it shows.** With 1 MB of spare room, a released member's disk was full for 45 s. It then waited with `BACKUP_DAMAGED`.

**The cause.** The sequencers bound their spare copies for released members, lest a hostile one fill them.

**The fix.** `govern` releases only a suspended member, and restores none that is released. So a member that may trade is never released.
What is left for a suspended one [cannot be fixed](../what-a-member-cannot-get-back.md).

**Which tests show it.** Its script, and the test of a hostile member that holds the archive, in `harbourline/tests/hostile/quotas.rs`.

**The second fix.** [A later reading](../reviews/review-the-proofs-of-the-limits.md) found that only the command asked for the suspension, so a member that an earlier build had released could still be stranded.
The archive and the restart rule now ask one question, `MemberPolicy::has_left`. `a_release_strands_no_member_that_is_not_suspended` fails without that, with `LOG_PRUNED`.
The simulator's check of every pruned envelope asks for the suspension too.

## Another attempt, on paper

**It is still open.** The idea was that a suspended member's backlog stops growing if senders owe it their retractions, and deliver them before it trades again. It then need never be pruned. None of these was built.

| attempt | counter-example |
| --- | --- |
| Senders owe retractions | The backlog is not only those. A hostile member fills it before it is suspended, by writing to itself, which is why `release-archive` exists. Stopping the growth frees none of that, so the budget's refusal would last for good |
| Prune only what it has sent to itself | Its state depends on its own requests too. And two hostile members write to each other |
| Prune a released member's envelopes only while the budget is tight | That is the only time at which governors release one |
| Restore it from the issuers' books | Balances would come back. Its instructions, mandates and ids are known to nobody else, and it takes a new protocol between members |

The last is the only one without a counter-example.
