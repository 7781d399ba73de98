# A second reading of the proofs of the limits

Most of the proofs stand. Those of 2353, 2001, 4495, 891, 892 and 981 cover less than was called a limit, and the rest of each is a known issue again. The argument of 941 covers only part of that bug.

This is a model's reading, at `91e6b289`, of code and arguments that it had not written. **Nothing was built or run,** so each sequence below is argued, and none is staged.
It tried to refute [the sequencers' proofs](../what-no-rule-can-tell-apart.md), [the members'](../what-a-member-cannot-get-back.md) and [two more](../two-limits-with-proofs.md).
For each it looked for a fact that is within reach, or could cheaply be stored, and read the test and the sentence in `docs/limits.md`.

## The verdicts

| bug | verdict | its test asserts |
| --- | --- | --- |
| 2353 | **Falls in part.** The mediators had read the lost time, and are back | the halt once a witness is back. Its script accepts a fork that they could prevent |
| 1330, 135 | Stand, once the mediator that decided is among those that are away | the loss, and then the halt |
| 628 | Stands | the copy and the alarm, across a restart, for three to six |
| 898 | Stands, with the same remark on mediators | that the entry is kept after the named offset, and that a reader is told that offset |
| 986 | Stands | the wait, its words and the way on |
| 3342, 4224 | The pairs stand, but prove a trade-off, and not that no fix exists | the same |
| 980, 982, 983 | Stand. So does 983 while every participant is up, which the proof had left out | the wait, and that nothing is lost |
| 981 | Stands for a step of 0.6 s or more. **A shorter one is not covered** | the same |
| 3340 | Stands | the halt, and that the order keeps the commit |
| 4044 | Stands, as a proof that some bound exists | `BACKUP_UNVOUCHED`, and that the node is not ready |
| 4495 | Stands for a suspended member. **One that was released earlier and still trades is not covered** | both refusals, and `ARCHIVE_GAP` |
| 2001, governance | **Falls in part.** A member that had read the change is usually up | only the run in which that member is away |
| Pruned history | Stands, with two premises mended | nothing, as its entry says |
| 891 | **Falls in part.** It needs a sequencer that lies, and today one need only look | the leak itself, on a calm ledger |
| 892 | **Falls in part.** It covers only the members that confirmed the trade | the wait for such a member, and the way out |
| 941 | The pair stands, but is **not all that is left** | its script depends on timing |

## What falls

### 2353: the mediators are witnesses that forget

P1 says that a commit waits for no other node. That is true of a notice, and false of a trade, which needs a mediator's verdict. So "only M differs" does not hold.
In the script, both mediators read all 15 s of the lost time, and are started again beside the old disks. They show nothing only because a mediator keeps its position in memory.

**The fix.** A mediator writes its position about once a second, off the path of any commit, and shows it after a start. It may object and never vouches, so it still needs only its keys, and the log waits for none longer than it does now.
The script's run would then halt before it forks. No trade commits without a mediator, so a fork could trade only through one that had missed the lost time, or had lost that file.

**What stays a limit.** Every mediator that ran in the lost time is away too, or that time was under a second. The pairs of 1330, 135 and 898 need the same added step, and stand with it. The file would narrow 898 as well, since a mediator had read the successor.

### 2001: members have read the change

The proof puts every reader of the change away. The limit said that the change is lost unless a governor has its copy, which is much more. A change goes to every member, is signed by the governors, and names the one before it, so nobody need be trusted to hand it in.
The manual even tells the operator to keep the members running. But a member keeps only the resulting registry, and `resume-log` takes copies only from a governor's folder.

That matters for the freeze. If a rotation is lost, the stolen keys count again. The ticket is in the log and in every `LOG_RESUMED`, so the thief can thaw and trade until the governors have repeated the rotation.
"No consent counts until it is given again" is then no protection.

**The fix.** Members keep the signed changes, and hand those after `lost_after` to the halted sequencers, which replay them as they do a governor's. A signature may have lapsed by then, so it must be judged as of the change's first offset.
At the least, a member should show the last change that it has read, so that `resume-log` can say that one is missing. **What stays a limit** is a change whose readers are all away too.

### 4495: only the command asks for the suspension

"No member that may trade is ever dropped" rests on `governance/releases.rs`, which `govern` checks before it sends. The archive goes by `is_archive_released` alone (`stream/src/policy.rs`).
So a member that was released under an earlier build, and still trades, is stranded just as before, and the proof does not cover it. **The fix** is that the archive heeds a release only while its member is suspended, as `Policy::remaining` does.

For a suspended member the proof stands. Its premise on the registry does no work, since those changes are kept for every reader anyway. The retractions alone are unbounded.

### 891: a sequencer that only looks

The proof has the sequencer lie about a member's quota, and hold its grants back, which the member would notice. The protocol's trust is in one that is curious and follows the rules.
That one sees `Class::Urgent` on each retraction of a calm ledger, and so does the object store. The entry dismisses a lane for all small notices, because grants would use up its room. It does not try the converse.

**The fix.** A retraction goes as ordinary work, padded like a grant or an amendment, if the outbox is empty and has quota and room. It goes as urgent otherwise, or if it is not in the log within a bounded time.
No grant then touches the overdraft, and both premises hold. Whether recipients and timing would still tell was not worked out. **What stays a limit** is a retraction while the quota or the room is used up, or is said to be.

### 892: most members cannot have the leg

Premise 3 says that the robbed node cannot tell who has the leg. The ledger can: a leg goes only to its confirmers, and the mediator had that list when it decided. Yet the node waits for *every* participant.
So among 150 members, any one that is down holds it up, or must be suspended, although it had no part in the trade.

**The fix.** The node waits only for the confirmers of the held commits. A participant must not learn who those are, so the list would travel sealed in the verdict, and a mediator would say when all on it have answered.
That is no small change. **What stays a limit** is a silent confirmer, which the thief's accomplice will usually be.

### 981: a short step

The proof says itself that a step of under 0.6 s goes beyond it, but that halt was on neither page of the manual. **The fix** is to ignore a step that is shorter than a machine takes to be put back, or to delete the odd counts.

### 941: signs that exist and are dropped

The pair is sound: a node that gets no turn at all looks like a paused one, so `EXPIRED` can name no cause. But nothing shows that the remaining expiries are of that kind. The last 370 were never traced, and three other cases have a fact within reach.

- A sign that reached only a follower stays in its memory (`Saturations`), and is marked only if that very replica leads next. Replicas could tell each other.
- A starved node that does get turns gives a sign only while more than 16 of its submissions are stuck, so a small member may give none.
- The script starves the sequencers too. Their own wait for a processor is a sign that no paused member could cause.

So the argument does not make all of 941 a limit.

## What stands, and what was tried against it

- **3342 and 4224.** Each L is beyond the fault model, and each H within it. The entry's own table has a rule that ends each wait and loses nothing within the model. So a fix exists, and is declined, since it would turn a wait into a loss after greater faults.
  That is the right order of harms, and `docs/limits.md` now says that it is a choice. "Loses nothing in H" is true of commits only: the order that ends 3342 also freezes all consent.
- **986.** A participant's `told` file looked like the missing fact, since all members are up in the script. But a member need keep only its backups, and a busy one may forget its last moment. The proof is of a loss of power.
  After an orderly stop of all, a closing entry could show that nobody had more, but no such stop exists.
- **983 while every participant is up.** The argument of 986 covers it: the node that was told may be back on an old disk. The limit now says so.
- **628.** The disk cannot know that its last entry was committed, and readers have a fork by then. Both choices keep the copy.
- **3340.** A has every commit in H, but cannot know it. No note helps, since both runs may have the store away.
- **4044.** The script's two processes overlap, but the thief can wait, and has every secret. The proof gives no reason for the size of the bound, which is `retention.archive_ms`, a minute by default. That is far less than governors need, so a node that is stopped will nearly always be passed.
- **Pruned history.** Counterparties need not have the same horizon, since each sets its own, so the pair must choose them equal. A pruned trade also keeps a digest of its legs, so the rows differ, but in nothing from which books could be rebuilt.

## The new mechanisms

### The cold start, and what is decided

The ballot has both rounds, names each voter's stop, and lets no replica join alone. Readers are served only while the head is decided. No sequence was found that gives a wrong answer within the fault model. One gives a false alarm.

**`known_from_log` trusts an election's entry.** It counts all before the last epoch as committed, because a leader stamps only after that is. But a cold start may now undo just such a commit. Of four replicas, only A and B ever have a bad disk:

1. A stamps T, which reaches nobody. B is elected, and stamps R, which reaches nobody.
2. All restart, B on a copy without R. T is revived and copied to all. A leads, and stamps S, which reaches nobody.
3. All restart, A on a copy without S, and B on its real disk. R is the latest stamp, and the log goes on from it. Nobody was told of T.
4. A's real disk is put back. Its log seems to prove T committed, so it ends with `LOG_ABANDONED`, and needs an operator.

Let the log of step 3 instead get no further than one stamp on B's disk. A third cold start, without that stamp, revives S, and T is then marked and may be archived. A fourth, with it, outvotes T, and the replicas that hold S end in the same way.
So the invariant in `decided.rs` is too strong: a committed stamp of a later term does not outrank a rival from a later cold start. `models::ballots` has the same shortcut, but searches three terms at most, and two with four replicas, and the longer sequence needs five.

**The fix.** Each stamp says how far its leader knew the log to be decided, and `known_from_log` reads that in place of the guess from epochs.

### The position that a node has told

Answers, calls within an exchange and batches of a stream all pass `tell`. The change's offset is stored before its snapshot is published, and the outbox never shows less while the node reads again. Nothing was found that a kill could exploit.
Two things widen the window of a loss of power, which is beyond the fault model.

- A node counts as busy for 100 ms after a sync began, however slow the next is. So it may forget 0.1 s, and not 50 ms. `docs/limits.md` now says so.
- `cover` asks for no sync if the change is written already. Let one caller's write land just after the thread has turned the slots, for a change that this sync covers. It writes a later position, and the thread finds nothing wanted.
  An answer up to that position is then told, and is synced only with the next answer or the store. **The fix** is to ask for the sync on that branch too.

### The freeze and its ticket

| trap | what the code does |
| --- | --- |
| The ticket is checked only at the API | It heads each notice, and is in the tag that vouches for a request |
| It is a counter, or is filled in | It is the epoch's random id. The console reads it once for a page, and reloads when it is entered |
| A thaw lifts a hold, or drops a stated one | It only ever applies one, before it notes the consent |
| A thaw refills a mandate | A frozen mandate still has its row, so its budget stays. The node's own reminders repeat only revocations |
| A batch passes the freeze by | It asks the same `judge` as one trade |
| Stolen keys thaw | Not after a rotation that is replayed. They can after one that is not, which is 2001 above |

The three libraries take a ticket only from their caller or profile, and each of the gateway's three changes names that of its own message.
