# Bug 2651: a revocation was confirmed before it had a copy

**Who found it.** An independent, model-run test of size, load and limits.

**How it showed.** With a sound object store at a distance of 25 ms, a revocation was confirmed and then lost with the disks. The grantee took the cash after `resume-log`.

**What caused it.** One loop stored new copies and deleted old ones, one at a time. An answer waited only until the oldest queued retraction was 2 s old, whatever the reason. One for which the queue of 16,384 had no room was not waited for at all.

**How it was fixed.** Copying has a loop of its own, and uploads and deletions run several at a time (`participant-node/src/mirror.rs`). An answer waits for as long as the store makes progress, also for what has overflowed. It goes without a copy only after 2 s without progress if a request has failed, or after 5 s of silence. A failure is logged as `BACKUP_FAILING`.

**A lead beside it.** Any problem in repeating a retraction dropped it in silence. Now one is dropped only if the store shows that nothing is left to take back. Otherwise it stays owed, and the node does not vote. No reachable trigger was found, so that change has no test.

**What it cost.** A store that hangs holds up answers for 5 s rather than 2, and a slow one for as long as the copies take. The retraction itself is in force meanwhile.

**What is left.** A retraction that is confirmed while the store is away is lost if the node's disk and the log are then both lost.

**Which tests show it.** `participant-node/src/mirror/tests.rs`.
