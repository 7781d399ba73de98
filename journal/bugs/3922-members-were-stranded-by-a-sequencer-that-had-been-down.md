# 3922: members were stranded if the surviving sequencer had been down

**Who found it.** An independent, model-run test of recovery.

**How it showed.** The object store was lost with three of four sequencers' disks, and the fourth had been down for three segments. After `resume-log`, every participant waited for good.

**The cause.** The fix of [3643](3643-resume-log-on-a-new-store-stranded-members.md) kept a state until the archive had reached the next. But those states are for the loss of the archive, and the log then ends where a disk does.

**The fix.** A node asks the leader where each replica's log ends. For each, and for the archive, it keeps the states on either side of that end. It notes the ends on its disk, since a new leader knows nothing of an absent replica.
A state is now kept before each report that the disk is synced. A sequencer keeps every envelope after the last such report, so it has all that follows its state, whatever the load.

The rest of the kind went with it.

| case | now |
| --- | --- |
| Any failure of the disk, such as a lack of descriptors, deleted the states | Only a lack of room does ([3920](3920-a-full-disk-was-never-pruned-after-resume-log.md)) |
| Damage to the store deleted them, and they were never checked | They stay, and are checked in full before use. Tables are named by hash, so a restored store mends those that it shares |
| Going back used the state up | It stays, for a second resumption |
| A file system without hard links had none | Each table is copied once, while half of the disk is free |
| A build of format 5 that was put back could not free their room | They are in `data/outdated`, which such a build deletes as it starts |

**What was rejected.** States at doubling ages need no message, but nothing says that the surviving disk has the log from one of them on.

**Which tests show it.** `they_do_so_however_long_the_surviving_sequencer_had_been_down`, on real processes. `earlier_stores.rs` has a test of two absent sequencers across restarts, and `store/src/lsm/checkpoints.rs` has those of damage and of copying.
No real file system without hard links was tried, and nor was a heavy load.

**What it cost.** One request and one reply in format 6, so the fix waits for `govern upgrade`. One more manifest is synced in each backup interval. While a sequencer is away, a participant's disk can hold two more copies of its store.

**What is left.** A node has no such state if its disk has filled, or was replaced, since that sequencer stopped. Keeping it would stop a node for one ordinary fault, to guard against three. Nor has it one for an old copy of a sequencer's disk, or for a sequencer that stopped again halfway through catching up.

**A second reading of that,** by a model that had not written it.

| case | verdict |
| --- | --- |
| The disk has filled | An attempt failed. With the states kept, the node of script 324 never served again after one full disk, where it otherwise does. It was taken back |
| An old copy of a sequencer's disk | It stands. The copy may end anywhere, so a member would need every state that it ever had |
| The disk was replaced after the object store was lost | It stands, unless a twin has a state. No copy is left |
| It was replaced before that, or the sequencer stopped while catching up | Nothing shows that no fix exists, and none was tried. A backup would have to be kept for each absent sequencer, and fetched with every restore |

**Known issues that it leaves:** [4496](4496-resume-log-on-a-new-store-strands-a-member-on-a-new-disk.md), [4497](4497-resume-log-on-a-new-store-and-an-old-disk-strands-all-members.md).
