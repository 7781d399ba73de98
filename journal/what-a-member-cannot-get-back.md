# What a member cannot get back

Four known issues of the members become stated limits, since no rule can do better. This entry has one proof for each, written so that it can be refuted.
The first and third use the lemma of [the sequencers' proofs](what-no-rule-can-tell-apart.md): if two runs agree on all that is within reach, every rule acts alike in both. **H** is the harmless run, and **L** the other.

## 4044: a thief's copy has the log pruned past the real node

**Premises.** A member may move to another machine with its keys and a backup, without governance. Disks are finite, so the log must be pruned behind a member's backups while it keeps taking them. A thief has every secret of the node.

**H.** The operator stops the node, starts a copy elsewhere, and discards the first machine. **L.** The operator stops the node, and a thief starts the same copy. The sequencers and the object store get the same bytes until the rotation, which may come at any later time.

In H the log must in the end be pruned past the first machine's position, so it is in L. The real store can then never catch up by the log. What is left of those envelopes is the thief's backup, and the counterparties' own legs.
The node cannot tell that backup from an honest one, since the thief has its keys.

**The best that can be done** is to use nothing of the thief's unasked, and to say so. The script of 4044 asserts that the node stays unready with `BACKUP_UNVOUCHED`. Its operator then vouches, and reconciles.

## 4495: a released member outgrows the spare room

**Premises.** Disks are finite. Others must always be able to revoke, cancel and change the registry, which sends the member envelopes. The member may take no backup, and read nothing, for any time.

Let it stay away until those envelopes exceed all the room there is. The log must then refuse the next one, or drop an earlier one. Refusing breaks the second premise, for every member. Dropping strands this one, since its state is a function of its whole stream.
So some bound exists, and only who accepts it is a choice. Governance now does so twice: it can release only a member that it has suspended. The archive heeds a release only during a suspension, so no member that may trade is ever dropped.

**The best that can be done** is never to serve short books. The test of a hostile member that holds the archive, in `harbourline/tests/hostile/quotas.rs`, asserts both refusals, and that the stranded node stays unready with `ARCHIVE_GAP`.

## 2001: a change of governance is lost with every copy

**Premises.** Governance can suspend or rotate while the object store is away, since a thief need not wait for it. `resume-log` needs no member, and no governor beyond a quorum.

**H.** The store goes away, and most sequencers' disks are lost. **L.** The same, but in between a change is made. Its copies are on those disks, at members that are now away, and with a submitter whose folder is lost or absent. All within reach is equal, so the resumed registry is the same, and in L it lacks the change.

For the parties' half, [freezing](freezing-after-a-resumption.md) withdraws all consent in both runs. The registry cannot be frozen in that way, since it says whose signature could thaw it. So only people know which run they are in.

**The best that can be done** is that nothing goes on without the governors' order, that no consent counts until it is given again, and that a member which had read the change is told that its history was given up.
`a_change_that_no_copy_outlasts_is_given_up_only_by_order_and_its_readers_are_told` asserts those.

**One step is not built.** The order names only an offset. It could also name the last change, so that each signer attests the registry, and a signer with a later copy refuses. That would not save a change without a copy, but would replace a step of the manual.

## Pruned history

**Premises.** Nobody but a member may hold its data. Its disk is finite, so it forgets how things stood before `history_seconds`. The log may be resumed from an old copy of a disk, of any age, with the object store and its backups lost.

Take two runs in which the member ends with the same rows, but held different contracts at the offset where the log is resumed. They exist once that offset is before its horizon: pruning removes just the rows that differ.
The member must serve different books in the two, from the same bytes. Its counterparties have the same horizon. So it can serve in neither.

**The best that can be done** is to serve nothing, to keep the store in `data/abandoned/`, and to say what it lacks. Within its history it [rewinds](rewinding-a-stranded-node.md). `no_store_is_rewound_to_before_its_horizon` asserts the refusal, and no test has it on real processes.

## A second reading

[Another model](reviews/review-the-proofs-of-the-limits.md) found that 2001 is proved only while the change's readers are away, and 4495 only for a suspended member. The rest of each is a known issue again.
