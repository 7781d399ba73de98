# 415: after `resume-log`, revoked mandates, retired keys and removed governors counted again

**How it showed.** A bank revoked a mandate. The sequencers came back on older disks, governance resumed the log, and the grantee took the bank's cash before the bank could repeat the revocation.

**Cause.** A resumption gave up everything after an offset alike. Losing a grant is safe, and losing its revocation is not. Nothing outside the lost history remembered those.

**Fix.** Whoever took something back now keeps it apart from the log.

- A participant appends each revocation, narrowing and cancellation of its own parties to a synced journal before it reports it (`participant/src/node/retractions.rs`). When it learns of an abandoned range,
  it makes those in the range again, and neither votes nor answers until the log has them. It withholds its approval of the requests that came before (`participant/src/core/retractions.rs`).
- A governor keeps the signed changes that it submits (`cluster/src/governance/changes.rs`), and `resume-log` hands the lost ones to the replica that resumes. As leader, that orders them first, and welcomes
  no outbox until they are applied. They need no new rule, since each names the change before it and has a quorum's signatures. The command then reads the registry, and sends any that the leader has missed.

**Tests.** `harbourline/tests/recovery/retractions.rs`, and `lost_changes_to_the_registry_are_ordered_before_whatever_has_waited_for_the_log` in `sequencer/src/tests/lost_disks.rs`.
The test of an admission that was given up now deletes the governor's copies first, so that it still tries what it did.

**Cost.** A batch with a revocation or a cancellation waits for one sync of the disk, and the journal keeps each for 30 days at least. A mandate that was narrowed in the lost history ends up revoked.
Requests that wait for such a node after a resumption time out. The sequencers' protocol has one more request.

**A second reading** reproduced four cases that the fix missed, and two bugs that it caused, [397](397-a-laggard-stops-a-repetition.md) and [398](398-a-replayed-rotation-strands-a-member.md).

| case | fix | test |
| --- | --- | --- |
| Only the replica that resumed the log had the changes. When it lost power, the next leader served a member first | Each replica that has them tells the others, until its committed log has them (`sequencer/src/replica/replay.rs`) | `lost_changes_come_first_whenever_the_replica_that_has_resumed_the_log_loses_power` |
| A replica that had begun took a list of changes from anybody with a governor's certificate, and then ignored the real one | It takes a list only with the governors' approval of the order | `nobody_hands_in_changes_to_be_ordered_first_without_the_governors_approval` |
| A governor's copies kept their first offsets, so a second loss just after the resumption passed over them | The governor notes each resumption, and after a loss that reaches back into one hands in its changes again | `lost_changes_come_back_once_more_if_every_disk_is_lost_before_they_have_been_archived` |
| A change whose command was cut short after the log had it was not played again, and so neither was any that followed | A copy that a later change names counts as made | `a_change_whose_command_was_cut_short_comes_back_with_those_that_followed_it` |

The replicas have one more message, which each sends to each other at 1 MB a second at most while changes are outstanding.

## A replica that never read the revocation, or has lost its disk

**How it showed.** The journal was on the disk of each replica that had read the revocation, and nowhere else. A node that had lost its disk too, or came back on an old copy, or was down while its twin answered the call, approved.

**Fix.** There are three parts.

- Each replica mirrors its journal to the object store, encrypted, until the archive has those offsets (`participant/src/node/mirror.rs`, `backup/src/retractions.rs`). A call that revokes or cancels waits for that, for 2 s at most.
  The journal and the mirror each say after which offset they are whole.
- After a resumption each replica repeats what either has, and then gives its account in the log. No replica votes or answers until the log has the accounts of all (`participant/src/core/lost_history.rs`).
  So a twin that alone knows of a revocation is waited for, and nothing is repeated twice, whatever disks are lost later.
- If neither record of a replica is whole, or a twin has given no account within 20 s, the member revokes every mandate and cancels every open instruction of its parties. It logs `CONSENT_WITHDRAWN`.

Withdrawing everything at every resumption needs no evidence. It was not built, since the ledger promises to keep all that came before the offset, and that includes mandates and instructions.

**Tests.** In `harbourline/tests/recovery/retractions.rs`, the three that begin with `a_revocation_holds_though` and `a_revocation_holds_at_a_twin_that_never_read_it` run on real processes, and failed without the fix.
The four about accounts in `simulator/tests/hostile/withdrawals.rs` step the cores by hand.

**Cost.** A revocation or a cancellation is answered one upload later, and up to 2 s later when the object store has just gone away. Whoever can list the store learns at which offsets a member lately made them.
After a resumption a member is ready one trip through the log later, and only once the object store has answered it. A member with a twin that stays away waits 20 s, and its parties must then grant and instruct again.
There is one more notice and one more table, in format version 3.

**A second reader** reproduced three cases that this missed: [481](481-a-restart-hid-that-both-records-were-lost.md) and [482](482-an-old-disk-outranked-a-damaged-copy.md), in which the mandate counted again, and [282](282-a-grant-was-answered-and-then-undone.md).
The changed test asks for more than before, but it waits for the copy itself, so nothing showed that the call waits. `a_revocation_and_a_cancellation_wait_for_an_object_store_that_is_away_but_not_for_ever` now does.
At first only that call waited, which was [484](484-a-listing-showed-a-revocation-too-soon.md).

**What no fix can reach.** A revocation is still lost if the sequencers lose it, the disk of every replica that answered it is lost or put back, and the object store was away all that time or is put back too. The same goes for an old copy of a disk beside a store that is lost.
All that survives is then just what would survive if the party had revoked nothing, and its node had merely stopped. A node cannot act differently in the two cases, and in the second it must keep the mandate.
Refusing to confirm a revocation while the store is away would not save it: it would only leave the party without an answer when it most needs one.

A third reader tried to refute that, in two ways. A node could withdraw everything whenever its disk is lost along with the log. But in the run in which nothing was revoked, that destroys mandates and instructions that the ledger has confirmed and kept,
as `a_revocation_holds_though_its_node_has_lost_its_disk_too` forbids. And a disk that was put back looks like one that was switched off, so every node that was down would have to do the same.
Or the issuer's node could remember the notice. But a revocation [must not wait for another member](404-irrevocable-instructions.md), so the issuer may never have read it, and the issuer may be the grantee. The two runs then still leave the same behind, and one of them loses what was confirmed.

## A change of governance of which the resuming governor has no copy

**How it showed.** Such a change was not played again, and neither was one whose proposal had lapsed, nor any that followed. And the replicas had the changes only in memory, so if all started afresh just after the order, members were served first.

**Fix.** A change to the registry closes its segment, so the archive has it within moments, and `resume-log` goes on from there. It is then never lost, and needs no copy and no fresh signature. `govern` waits up to 3 s for the archive, and otherwise warns.
The copies remain for changes that are made while the store is away. Each replica now syncs those that it is handed, in the file `replay`, and the chosen one does so before the entry that resumes the log.

**Tests.** `a_change_to_the_registry_is_archived_at_once_and_outlasts_every_disk` and `lost_changes_come_first_if_every_replica_starts_afresh_just_after_the_order`, in the sequencer's crate, failed before the fix.
`so_do_changes_of_which_the_governor_who_resumes_the_log_has_no_copy` was expected to fail, and now passes on real processes. The tests that need a change to be lost now take the archive away first.

**Cost.** Each change makes one small segment. A command returns up to a fifth of a second later, and 3 s later while the store is away.

**What no fix can reach.** Suppose that the store is away from before a change until most disks are lost, and that the governor who resumes the log is not given the copy. The replicas, the store and that governor then hold just what they would if the change had never been made.
Members cannot supply it, since each is sent only its own part. A copy whose proposal has lapsed counts for nothing by the governors' own word, so they must sign it again.
Refusing changes while the store is away would leave stolen keys in force for as long, so the command warns instead.

**A second reading of the governance half**, of the code alone, found that it rested on `resume-log` choosing the archive, which it did not always do ([123](123-old-disks-passed-over-the-archive.md), [124](124-an-order-rested-on-an-old-look.md) and
[131](131-a-void-order-lost-commits-before-the-next-offset.md)). The changed tests assert what they did before, and the archive must now be away for them to lose a change at all.
