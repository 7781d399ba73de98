# The archive, and pruning it

> This decision has been partly replaced by the fix of [bug 110](bugs/110-resumed-log-strands-every-member.md) and the fix of [bug 122](bugs/122-a-member-that-is-down-holds-the-archive.md).

A member may stay down for hours. Its envelopes must not be lost, must not fill a sequencer's disk, and must be cheap to
fetch when it returns. All of this is in `7fccd89`.

## An archived segment is regrouped by recipient

Uploading the log's own file with an index would be simplest. But a member has about 4% of a segment, in hundreds of
scattered pieces: on S3 that is hundreds of requests, or the whole object. So the object holds each recipient's batches
side by side behind a directory, and a reader makes three ranged reads a segment. Raft never needs the original back: a
replica that is far behind gets a snapshot (the registry and the live tags) and serves old readers from the archive.

Regrouping copies a submission's common part for each recipient, so 4 MB sent to 1,000 members would become 4 GB. One
that would grow more than eightfold is stored once, and fetched separately. [Verdicts now are too](bytes-of-the-log.md).

Objects are a function of the committed log, so replicas need not agree on who uploads. The leader does it at once. A
follower looks only when it needs the room, and uploads if the object is missing. None takes another's word for it. [It now waits for the leader first](what-the-archive-must-keep.md).

## Pruning

Members tell the leader what their backups cover. That is not replicated, since a leader that knows less only deletes
less. Segments go oldest first, each when every recipient's last envelope in it is covered and it is a minute old. The
registry is not at risk, as every replica keeps it.

My first rule for readers was that a position before the pruned point gets `LOG_PRUNED`. Working it through showed a
trap: a member that had no envelopes in a segment does not hold that segment back, so its disk *and its backup* can
both be older than the pruned point, and it could never return. So a marker, stored before anything is deleted, records
each member's last deleted envelope. Only a reader that is really missing one gets the error. Others skip ahead.

In a simulated 45 s of steady load with one member down, the disks level off once they hold ten seconds of log, the
member then reads everything, and the archive shrinks when it reports a backup. How fast a reader catches up from the
archive has not been measured.

## Limits

- One member without a backup holds back all later segments. The archive grows; no disk does.
- The sequencer cannot read the registry, so an envelope to a member that does not exist holds pruning back for ever.
- A position inside what was pruned cannot be checked for a fork.
- A reader's first fetch lists the archive, which is slow if it has very many segments.
- Damage in the archive is found by checksum but cannot be repaired: the store is trusted to be durable. [A later design](the-wrong-object-store.md) heals gaps.
- A replica cannot free its last ten seconds of log, so a disk smaller than that stays full until it is enlarged.
