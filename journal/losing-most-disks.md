# Losing most of the sequencers' disks

Built at `f24b6a7`. [docs/recovery.md](../docs/operate/recovery.md#when-most-of-the-sequencers-disks-are-lost) has the procedure.

## The problem

Two of three sequencers came back with empty disks while the third was 50 ms behind, and all three went on from the shorter log. We had written that
every member who had read further would stop. But a member that crashed within a second had not stored the commit, and forgot it without a word. One that had stored it
was let back in once the archive was pruned, because a pruned position could not be checked. Two ready nodes each held the same 1,000 EUR.

No seed could find this. The simulator damaged one sequencer's disk at a time, since that was the assumption, and so never asked what happens beyond it.

## Knowing that a disk has lost something

| option | verdict |
| --- | --- |
| count the empty disks | argued. It misses a disk that was wiped, half refilled and restarted, and one that is cut short |
| take any bad record for damage | argued. A loss of power tears the tail of every disk at once, and would halt a ledger that has lost nothing |
| look for a good record after the bad one | argued. It misses a truncated file, and a member can put what looks like a record into an envelope |
| **a file with a high-water mark, which only founding or a finished repair creates** | built. It costs ten appends and one sync a second |

My first version never synced the appended marks. A test that cut the power and then halved the log passed for a torn write, so now every tenth is synced.
The storm in the sequencer's tests then found a false halt: a damaged `term` file made a disk suspect, and the repair did not write that file again.

A round of [the restart rule](restart-rule.md) that finds a majority suspect halts. That is not remembered, so mounting the real disk ends it with nothing lost.

## Old disks

An old disk is a whole one, so the proof must come from outside. The archive holds only committed entries, and is asked at every start. Members know more, but may lie.

| option | verdict |
| --- | --- |
| halt on any member's word | argued. One hostile member halts the ledger |
| halt on the word of several | argued. Members may collude, and a commit may have only one honest reader that kept it |
| sign each position | argued. It is public-key work and 64 bytes for every entry, and only the signer ever verifies |
| **a MAC on each position, under a key in the log** | built. It took the place of the chain's hash, so a position is no larger |

To place a position after pruning, we could keep every position, or only where each leader's spell ended. The second is Kafka's list of leader epochs, about 25 bytes an election.
An epoch's id is random, because old disks go through old terms again. It also made the check in the archive needless, which was removed.

A member's outbox shows its position too. Without that, a mediator could send a verdict from the lost history before its reader was told.

That proof could come too late, or never. [Old disks, found in time](old-disks.md) closes that.

## The way on

| option | verdict |
| --- | --- |
| an offline tool on one data directory | argued. It cannot know that this log is the best, nor that the others have stopped |
| found a new ledger, with a snapshot from each member | argued. Nobody can check that the snapshots agree |
| **an order from governance to the halted replicas** | built. It first stops every replica, and then the best log gets one entry, under a term above any that a lost disk can have |

The entry is stamped with the present time, so the lost offsets lie in a gap that every reader is told of. Jumping a minute further would have made stale verdicts expire,
but would have left the log's time ahead of every clock for an hour and a half. Only a resumption from the archive jumps, by up to the ten seconds for which tags count.

What went wrong on the way:

- A backup is named for its last write, but a full copy holds the position at which it was made. A quiet member restored one that was named before the loss and stood after it,
  and went round for ever. A test on real processes found that, and 3,000 seeds had not. Such a backup is now passed over on the second refusal.
- A crash between a segment and its checkpoint hid the archive's proof, and the segment then blocked archiving for good (one seed in 3,000). The look now walks on from the checkpoint.
- Two resumptions from one archive could give two entries the same term, as I took the term from the entry's time. It now comes from the clock.
- On a busy machine the chosen replica was elected, and took a second to send anything. The others asked again, found their own disks still suspect and nobody chosen any more,
  and halted until a second order. A restart had the same effect. Keeping the replica chosen for longer would be unsafe, since the others may go on without it and then lose
  their disks. So a suspect replica that hears of the choice now marks its disk intact at once, as all that it lost has been given up, and gives no vote before that is synced.
  The chosen one knows that it is from its log and term alone. If its disk is lost before it is copied, the recorded loss halts the others again. Before this, 19 of the 60 seeds from
  10,300,000,000 failed, and after it none of 300. The model has the older rule, in which a second order ends such a halt.

A member can be left without a backup from before the loss, if it replaced its chain in the lost time and the log has been pruned. It then waits, and says so.
That was 28 of 2,000 seeds at `af48c45`, whose chains and retention are tiny.

## What was checked

The model lets up to three of three disks be suspect at once, and an operator resume the log once. With one term and one entry, and those that the resumption adds, no promise
is broken in 6,291,235 states, at `af48c45`. It takes the stopping of all replicas as one step, and has no archive and no members. Two terms or two entries with a resumption were not searched.

```sh
cargo run -p harbourline-models --example explore -- restart --terms 1 --delayed 0 --suspects 3
```

**The model found that two lost disks of five broke the old rule**, which I had taken to be safe since they are a minority. B votes for A and is wiped. It hears A's term in round one,
and throws that away. A wins with B's old vote, and is wiped before round two, so B votes again in the same term. The asker now adopts the terms of both rounds.
With that, `--replicas 5 --terms 1 --delayed 0 --suspects 2 --recovering 2` holds in 3,595,150 states, at `48349e8`. Three suspect disks of five were left to the simulator.

| taken away (`--weakening`) | what breaks |
| --- | --- |
| the halt (`never-halt`) | two leaders in a term, and a committed entry is lost |
| suspicion across a restart (`suspect-until-restart`) | the same |
| the first round's terms (`term-from-second-round`) | two leaders in a term, with five replicas |
| choosing the best log (`choose-any-log`) | the operator gives up an entry that a disk still has |

Each fix was then taken out of the code again, at `3245cc2`, and `harbourline simulate --first-seed 10000000000 --seeds 60` was run.

| mutation | seeds that fail | the first | its message |
| --- | --- | --- | --- |
| `is_majority_suspect = false`, in `consensus/survey.rs` | 13 | 10000000002 | most disks were wiped, and 3s later a sequencer does not say so |
| `lineage::place` always says `OnLog` | 35 | 10000000000 | member-4 was let in at 1800000016229383, which the log does not have |
| `Vault::without` keeps no range | 31 | 10000000000 | the operator still waits for p0-0, which waits for a backup that reaches 0 |
| `Participant::on_abandoned` drops the ranges | 34 | 10000000000 | a client may go on from 1800000016229383, which was lost |

Those seeds have right clocks, no hostile member and no change of the registry. A position that a member makes up is left to a test of its own.

## Anchors, and orders that are cut short

A wiped node learns in the same way that its newest backup is of the lost history, and never votes or answers from it. If the log no longer reaches back to a backup
from before the offset, the node asks the log about each later one that both branches of a fork may have, and restores the first whose position it accepts. Failing that, the node waits, and says so. Against that, each replica keeps an *anchor*: a backup from before the archive's end, which the leader tells it. A backup at an offset that is in doubt may be of the lost branch, so no anchor is given up for it unless the node's store was last at it. The archive keeps all that a member was sent after its anchor,
whatever later backups cover. So a node waits only if its anchor was lost too, or if the log went on from before the archive's end. A mediator starts afresh. A client that names an abandoned offset gets [`OFFSET_ABANDONED`](../docs/integrate/api.md#an-abandoned-offset).

A lost disk that turns up after step 4 is evidence too, and so is the disk of a replica that was [retired](../docs/operate/recovery.md#retiring-a-sequencer) then. If it holds entries after the
offset, a sequencer that is started or reinstated on it ends with `LOG_ABANDONED`, before it has served anything or changed its log. Start that one on an empty directory.
That holds however often the log has been resumed since. The archive records each resumption before `resume-log` succeeds. So after a second disaster
the archive is preferred to such a disk. Only if the object store is lost as well can nothing tell that its history was given up, so take the disk out of use.

If step 4 is cut short, and the ledger goes on from other disks, the order is void. A command that is still waiting then fails with `NOT_HALTED`. A sequencer that is later started on a disk which had taken it ends with `LOG_ABANDONED`, and the others go on.
If the resumed log had run as well, however briefly, there are two histories, and the sequencers halt with `LOG_LOST`. `resume-log` then keeps the one that the archive has recorded an order for, or else the one that ran last, on a disk or in the archive.

## What `resume-log` keeps

The source is the replica with the latest entry that a leader has stamped, or the archive if that has commits which the replica lacks. The archive is read afresh for each answer, and again for the order. The entries between `lost_after` and `kept_through` may be commits of the last moment, or the last entries of a deposed leader, which were never committed. A lone disk cannot tell, so they are kept. They are cut off only where a member or a note shows that a successor began.
If a successor has left no trace, a trade that it had aborted can therefore commit. Keep the members running, since what they have read settles that.

Revocations and cancellations hold: a node keeps those that it has read in `data/retractions` and in the object store, and makes them again before it votes or answers. A mandate that was only narrowed is then revoked. After a fork, so is one that was narrowed, or revoked and granted again, on the branch that is kept. A hold or an earlier deadline is made again too, and becomes a cancellation if the upgrade to format 5 was also lost. A member also withdraws all consent if gaps are listed as abandoned from before its record of revocations begins.

Damage to the last tenth of a second of a log, or to the last second after a loss of power, looks like a torn write, and so counts as an old disk.
