# The quorum rule: rejoining while others are away

**The problem.** Under [the restart rule](restart-rule.md), a replica that had started counted for nothing until *all* the others had answered it. After the loss of a site, one clean restart
therefore halted the ledger until the site was back (bug 983), and with one replica dead nothing could be patched (bug 984). Real processes showed both with every count of replicas.

The rule asked all because of one history. B votes for A and is wiped. It asks C, D and E, who have not heard of that campaign, and votes again in the same term. D then votes for A, who still
counts the old B. The one replica that knows of a forgotten promise may be the one that was not asked.

## The options

| | what it takes | verdict |
| --- | --- | --- |
| Confirm a replica by an entry that names its run. Votes and acknowledgements say whether their sender is confirmed, and a majority is a quorum only if the silent and the unconfirmed are fewer than a majority | A new kind of record, which format 4 cannot hold, so the old rule would stay beside it. Every vote, acknowledgement, lease and read is held back from Raft until the test is met. A cold start still needs the survey | It was the plan, and a model of it held. It was not built |
| **Put the same test on the restart rule's rounds, and let every message carry a crash vector** | No record and no stored field, so it works in format 4 too. Nothing changes in how a commit is counted | Chosen |
| Retire the lost replicas | An operator, and it covers only one | It stays, for cold starts |

The second is diskless crash recovery, after Michael, Ports, Sharma and Szekeres. In the history above, D's vote now tells A that B has a later incarnation, and A drops the old B's vote
before it counts D's. Both designs go on in the same cases: a site of six and one more replica that comes back. They differ in where the test is paid for, at each commit or at each start.

## The rule

1. A replica *vouches* while it runs, has reached its floor under a leader without doubt, and shows no sign of being a copy: no pause, no step of its own clock, and no apparent step of two peers' clocks.
2. A round is complete when all have answered. After 150 ms it is also complete once those that do not vouch, the asker included, are fewer than a majority, and no answer shows a disaster.
3. Between its two rounds a replica takes an incarnation above any that it has heard of for its seat.
4. Every message lists the latest incarnation of each seat, as of when it *leaves*, since an acknowledgement may have waited for the disk. Whoever learns of a later one forgets that seat's
   acknowledgements, vote, lease, confirmations of reads, and that it vouched.

The numbers live in memory alone. A disk could not be trusted with them, and once most replicas have forgotten them, none vouches, so all must answer as before.

## What was checked

`crates/models/src/quorum.rs` has elections, commits, leases and reads of the head, with disks that are wiped without knowing it. Times are for four cores of a busy machine.

| replicas | starts | campaigns | disks | states | |
| --- | --- | --- | --- | --- | --- |
| 4 | 2 | 1 | empty | 628,711 | a test |
| 6 | 1 | 1 | empty | 346,046 | a test |
| 5 | 1 | any | empty or whole | 425,960 | 3 s |
| 4 | 2 | any | empty or whole | 4,362,057 | 32 s |
| 5 | 2 | 1 | empty | 9,071,310 | 65 s |

| taken away | what breaks |
| --- | --- |
| one answer | every promise |
| the vector in votes and acknowledgements | every promise |
| forgetting what has already arrived | every promise |
| adopting the term | a deposed leader confirms a head |
| leases in the answers | a successor does not know of a lease |
| catching up before vouching | a commit is lost |
| learning the others' incarnations from the answers | a commit is lost, with five replicas and two starts, after 5.5 million states |
| the first round | the same, after 6.7 million |

The model leaves out a second process in one seat, snapshots of memory and Raft's own snapshots. The storms in the sequencer's tests and the simulator draw those.

## What went wrong on the way

The model held at once. Every fault was in how a replica that was *not* asked comes to hear the new run, which the model does not have. The existing storms found all five.

- It first gave the seat to any run with the latest incarnation. Numbers begin again after a cold start, so a late message of a dead run took the seat, and the living one ended. The message must now show the current pass.
- The new run stopped asking to be seated as soon as the other had shown its pass. But that one might still be in its own rounds, and take an earlier run's answer. It now asks until the other is running.
- The old process of a moved replica learned of its successor's number, went through the rule again, and claimed a seat that a restart had left vacant. A run that has once joined now claims nothing when it takes a new number.
- Once it had been seated, the new run believed late copies of "I do not hear you", and ended. Both sides now issue a new pass at that moment. It took a sweep of 300 seeds to show.
- A peer that missed the first round and answered the second was neither met nor skipped, and was never heard.

A step of one peer's clock first made all the others stop vouching, since each takes it for time that it may have lost. A replacement machine whose clock was 0.3 s ahead would have halted the ledger.
A machine that was really put back sees *every* peer step, so it now takes two.

## What it costs

- A message between replicas is about eight bytes longer.
- A start with a replica away takes 0.3 s more, as each round first waits for all.
- Before, a wiped replica waited for everybody, so it could not be misled by a machine that ran on from a snapshot unseen. Now those two faults together can lose a commit, if the replicas that have it are away as well.
  This entry first said that no rule can avoid that. That is true only if no clock within reach shows it: see [bug 1330](bugs/1330-a-snapshot-misled-an-empty-disk.md).
- Nothing could be deleted for it. The rules about replicas that are out of touch are what protects three and five from a snapshot.

## The second stage

With three or five replicas, a lost site leaves too few to vouch. [Marking the lost ones out](marking-replicas-out.md) dealt with part of that, but cost safety, and was taken back.
