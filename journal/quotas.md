# Quotas

**The leader holds each member to a leaky bucket that follows from the log, and votes are paid for by the requests that they answer.** Built in
`8f59978`. Tokens and the object server's tenants have quotas of their own, built in `ddb0025`.

## The problem

[Flow control](hostile-members.md) makes a flood go at its readers' pace, which is tens of megabytes a second, for ever. We knew this from reading,
and `SECURITY.md` said so. With the leader's check switched off, the test on real processes gets 303,000 bytes into the log in 5 ms, and goes on.

## What shape of bound

The busiest honest member may submit a third of 50,000 trades a second. A trade counts for 3,850 bytes (below), so that is 64 MB/s.

| option | in a day | verdict |
| --- | --- | --- |
| A rate alone, above 64 MB/s | 5.5 TB | Argued. It is no bound at all |
| A budget for each day | as chosen | Argued. A member that spends it is out until midnight, and can spend two in a minute |
| **A rate of 8 MiB/s, and a burst of 64 GiB** | 793 GB | Built. A third of 4,000 a second needs 5.1 MB/s. A third of 50,000 empties the burst in 20 minutes |
| A bound for each pair of sender and recipient | the same | Argued. The cash issuer is in most trades, so the default could be no lower |
| Count only what aborts | far less | Argued. The sequencer must not learn outcomes, and a member can commit junk with an accomplice |

So no one default is both safe for the busiest member and tight for the rest, whose average is 27 trades a second. We say so, let the consortium file
set a lower one with exceptions, and raise `QUOTA_LOW` at half of the burst. A hostile member that keeps just under its rate raises no alarm.

## Where the buckets live

The leader's other allowances are in its memory, and are lost at an election. That is harmless for 2 MiB and not for 64 GiB. So every replica counts
each committed record, and the buckets are in Raft's snapshot. With them left out of the snapshot, a restart of all replicas let 554,000 bytes in where 380,000 were
allowed. They are not in the archive, so they are empty after the log has been resumed from there.

## Votes

| option | verdict |
| --- | --- |
| Exempt whatever goes to the mediator alone | Argued. That is how flow control knows a vote, and it takes any bytes |
| Exempt it up to a full envelope's size | Argued. Small envelopes at the mediator's pace are still bulk |
| A second bucket for votes | Argued. Others decide how much a member must vote, so they could exhaust it |
| **Each envelope gives its recipient 512 bytes of credit, and costs its sender at least that** | Built. A vote that travels alone needs 160 |

With half of that credit, 641 of 1,200 honest votes got through in the test with two replicas and a restart. A member can write to itself to earn credit,
which doubles its bytes in the log at most.

## What failed

We first told a client the whole time until there is room. The test on real processes then hung: governance had raised the quota, the node had not yet heard, and
the client was asleep for as long as it had been told. The time to retry is now 10 s at most.

## Tokens

Counting a request's own bytes is not enough, since a plain trade of a few dozen bytes becomes four envelopes. So a caller also answers for what its commands send.
Unfinished requests are bounded in bytes, since a count low enough for requests of 4 MiB would refuse ordinary calls that are merely in flight (argued).
Tokens for all of a node's parties have no quota by default, as any figure that is safe for the busiest node would protect nobody.

## Tenants

A fixed default is too small for one bank and larger than another's disk (argued). So by default a folder may hold twice what is free, as a queue may in a switch's shared
buffer. The count is an upper bound that is corrected by walking the folder only when it seems full, so a put costs no listing.

## What is not bounded

A bulk issue makes 100,000 contracts from one small request. To charge for them, the request would have to be padded for each contract, which tells the sequencer the count and
makes the 50 million of the benchmark pass through the log (argued). We left it to consent, since both the issuer and the receiver must agree. A contribution still stays until the expiry
that its sender chose, so the quota bounds how fast they grow and not their sum.

## To run it again

```sh
cargo test --workspace --lib tests::quotas
cargo test --workspace --test hostile --test api quotas
harbourline simulate --first-seed 17000000000 --seeds 1000    # all passed, with 8,923 calls turned away for the quota
harbourline bench --dir run --participants 40 --contracts 20000 --rate 200 --seconds 30 --seed 1
```

During the last, we summed `harbourline_quota_bytes_total` over the participants twice, and it had grown by 21,984,870 bytes in 5,715 requests. That has
40 participants, and with 150 a trade has slightly more recipients. We did not run 50,000 a second, or time what the counting costs.

## The rules in full

A submission is taken while any of the quota is left, so the last one may overshoot. The mediator and governance have no quota.

**Votes are not held back.** Each envelope that a member receives gives it credit for 512 bytes of votes, which its sender has paid for. That is A member that writes to itself can add as much again as false votes,
which only the log and the archive store.

Cancellations, revocations, and questions and answers about [missing legs](../docs/concepts/protocol.md#legs-that-a-node-was-not-sent) are [urgent](../docs/concepts/protocol.md#cancellations-and-revocations).
The last 4 MiB of a burst are kept for them, and for everything else the quota is used up without those. That room comes back at the quota's own rate. They count against the quota as well,
so the member repays them before it can send new work. Only half of the overdraft can go on what names another member. The rest, which is some 4,000 cancellations,
is kept for those that take effect at the member's own node first. Beyond the overdraft, they wait at the leader, and hold up no vote.

Each replica also counts what it sends a member a second time: the past of its stream, as for a node that restores, and its own votes. That has a bucket of its own, of the size and rate of the
member's quota, and at least of 16 MiB and 1 MiB a second. Beyond it such a reader waits, and is never refused. What is sequenced after a reader has connected is not counted, and neither is
what the replica sends that member for the first time. So a low quota slows a restore, but the log cannot outrun it.

A token's `unfinished_bytes` counts a request's headers until its body has come, and for each open exchange its largest call and all calls that wait because its answers are not read.

Beyond `unsent_bytes`, an answer of more than 4 KiB is dropped. A read then gets `QUOTA_EXCEEDED`, and so does a stream of updates, which ends. A call that changes something
has been made all the same, and gets `UNAVAILABLE`. Each open stream counts for 4 KiB and the most that it has had waiting. At four times the setting, a connection that
makes the node hold more is closed. Calls without a token, such as reflection, count against the last token that was shown on their connection. Eight of a caller's listings are read at once, and others wait.
While more than half of `unsent_bytes` or `unfinished_bytes` is taken, the node closes the connections on which an expired token of that caller still has a call open, or has left answers unread.

At an object server, each file and folder counts for at least 4 KiB. The uploads of one folder share 512 MiB of the server's memory, and its downloads as much again. It has 512 connections, and one more closes its idlest. Of its calls, 32 are at the disk at once, and a listing comes in pages.
