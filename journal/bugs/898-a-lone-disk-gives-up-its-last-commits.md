# Bug 898: a lone disk gives up its last commits

The journals of [106](106-resume-log-names-the-wrong-offset.md) and [721](721-a-resumed-log-keeps-what-was-never-committed.md) had it as a cost, but it broke promises L2 and L8. The first part of this entry is the reasoning that left it open. [The fix](#the-fix) follows.

**How it shows.** Most of the sequencers' disks are lost, and the one that is left is the leader's, or is one of five. It holds commits of its last moment that it has not marked, which the object store has not noted, and which no running member has read.
`resume-log` gives those up, 24 entries at most. They are after the offset that it names, so nobody is misled.

**What causes it.** Take the leader's disk just as it has synced an entry. In one run a follower has it too, and it is committed. In another the leader has been cut off, and a successor commits something else. Once the other disks are lost, all that is left is the same in both.
Keeping the entry was the old behaviour, and was bug 106: in the second run it makes a commit of what never was one, at the place of commits that are then lost unannounced. `models::resumption` refutes it.
To tell the runs apart, every commit would have to wait for a second sync, of its mark, as in [628](628-an-unmarked-commit-is-overwritten.md).

**What was tried.** Since [140](140-old-disks-commit-a-deposed-leaders-entries.md), leases keep a successor's commits later than such entries. So the order was made to keep them unless a witness shows another leader, and to send clients of a lost history back to before them.
The expected failure then passed, and so did the sequencer's storms and the simulator's tests of disasters. But `a_real_disk_that_is_slow_to_take_the_order_is_not_overtaken_by_old_ones` failed, as an entry that was never committed was kept.
A client of an unseen successor that follows on from the named offset would miss such entries in silence, where today's loss is announced. The model, which has no leases, would no longer prove the choice. So it was not kept.

**What narrows it.** Since [899](899-a-repetition-revoked-a-later-grant.md), no offset is named until the log's end is ten seconds old, which gives running members time to show what they have read.

## The fix

**Why the argument claimed too much.** It shows that nothing can tell the two runs apart. It does not show that the entry must go. One offset had to do two jobs: to say what is kept, and to say from where clients must follow again.
The model refuted a kept tail only because it demanded that nothing after the offset stands, which a fork already breaks.

**The options.** Each was checked on every history of up to three entries and two leaders, with any minority of the disks left and any reader as the witness. These are the cases, of 12,264 with three replicas, in which each promise broke.

| rule | a told commit on a disk is lost | a client that follows again misses something | an entry stands that the witness saw passed over |
| --- | --- | --- | --- |
| Cut at the last proven entry, as before | 4,086 | 0 | 0 |
| The same, and deliver only what a majority has marked | 4,038 | 0 | 0 |
| Keep the tail, and name its end | 0 | 160 | 60 |
| Keep it, name the proven offset, and cut there if a witness shows any successor | 96 | 0 | 0 |
| **Keep it, name the proven offset, and cut where a witness shows that the successor began** | 0 | 0 | 0 |

**How it was fixed.** `judge_tail`, in `replica/resuming.rs`, applies the last rule. The witnesses' [epoch histories](627-a-member-alone-knows-of-a-fork.md#the-fix) say where a successor began. `resume-log` prints both offsets.

- Only a successor of an ordinary election cuts the tail. One that began a run may have gone on from old copies, so the tail may hold real commits.
- A witness that shows a successor, but not where it began, cuts nothing. That is a position or a note of format 4.
- Entries that only an election among old disks has committed are unproven in the same way. The order had kept those and named their end, so a client that went by the operator's offset could miss them ([721](721-a-resumed-log-keeps-what-was-never-committed.md)). It now names the offset before them.
- The entry that resumes the log records the proven offset, as a cold start does, so a later fork is traced to before the tail.

**Which tests show it.** They are in `sequencer/src/tests/deposed.rs`, for three to six replicas. `the_leaders_disk_alone_keeps_a_commit_of_the_last_moment` and `so_does_a_followers` fail if the tail is cut.
The first had asserted the named offset, which no rule can raise, and now asserts what the log keeps. `a_deposed_leaders_tail_is_cut_just_where_a_witness_shows_that_its_successor_began` tries each kind of witness, and a forger.
`models::resumption` has five promises, and refutes the cut, the trusted tail, and a witness without epochs. The simulator now requires that every commit on a spared disk is kept, and not only those that it can prove.
Its check of the named offset then failed seeds 9500000005 and 52080000912, as it had when this was tried for 721. It took copies that a cold start's election had made for proof of a commit. It no longer does, and still requires those entries to be kept.
The tests on real processes no longer let a second or two pass before they kill the sequencer whose disk is to survive.

**What it cost.** If a successor has left no trace on any disk, in the store or at any running member, a trade that it had aborted can commit. That trade is after the named offset, where no outcome is promised, and a client that follows again is told of it.

## A second reading of that cost

A model that had not written the argument checked it, by reading. **It stands.** The lone disk, the store and the members that are up are the same whether its tail was committed or passed over, so a rule keeps both or cuts both.
To cut loses a confirmed commit that a disk still has, and to keep revives a trade after the named offset. A second sync does not help: the disk that is left may be one that had the entry and not yet the mark.
Only a successor that waits for the object store before it decides anything would leave a trace, and the ledger promises to trade without the store. It is a stated limit, by [the proof](../what-no-rule-can-tell-apart.md#898-a-tail-that-a-traceless-successor-passed-over).
