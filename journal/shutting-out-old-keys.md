# Shutting out the old keys

**After a rotation, a member's certificate opens nothing without a *pass*: a secret from the new seed, whose hash governance
has put in the log** (`aa982fc`).

## The problem

New keys for envelopes are not enough. Whoever has the old TLS key still *is* the member to the sequencer. It can read the stream,
send as the member, and promise backups that do not exist, which lets the log be pruned. And a member must be able to rotate
without a restart, without its secrets leaving its machine, and still come back from an empty disk.

## Options

Only the last was built.

| | why, or why not |
| --- | --- |
| A new certificate, and the old one revoked in the log | The certificate has to get back to every replica of the member before the change. That is a third step, and an outage if it is missed |
| The new certificate travels in the log | A node with an empty disk needs it in order to read the log |
| A self-signed certificate, pinned in the log | Strangers would get through the handshake, and a node would have to guess which certificate is wanted |
| Signing the TLS session with the new key | The strongest, as the sequencer would learn no secret. But it must link nothing that opens an envelope, and the check would be in the shell, where the simulator does not see it |
| **A pass, shown inside TLS** | One more request, checked in the core. A node shows all that it has, so it need not know which is current. A member that never rotated sends nothing |

The price is that a replica sees the pass. Somebody who has both a replica's memory and the member's TLS key gets back in, though
without the keys to read or forge an envelope.

## What the simulator found

The witness requires that nothing past a rotation is sent on a connection without the pass. **One of the first 200 seeds broke that.** A
replica that is behind serves old history from the archive, and reads several segments ahead. So it could serve a stretch
past a rotation that it had not yet applied. It now serves nothing from the archive beyond its own head.

We had foreseen a race: a node dials, is given its new keys, and the rotation commits before its request arrives. It would be told that
its keys are retired, and stop. So it stops only when it is told twice. With that taken out, 3 seeds in 200 halt an honest node.

Rereading the code turned up one more: a member may have 16 connections, and the next closed the oldest. A thief needed no pass to
crowd the member out. Those without the pass now go first. It can still cost the replica handshakes, as any stranger can.

A replica hangs up when it *applies* the rotation. What the leader had stamped by then, a few milliseconds' worth, stays in the log.

## What old keys can still do, and lost ones

| whoever has only the old `keys` folder | |
| --- | --- |
| reads or writes the log | no. Each replica hangs up on it before serving anything past the rotation. The TLS certificate stays, but opens nothing without a *pass* that comes from the new seed |
| reads new views, votes or backups | no. They are encrypted under the new keys, once their writer has read the rotation |
| reads old ones | yes, if it can get them |
| forges a backup | no. A node restores only a backup whose catalog is under the announced keys or has a voucher from them, whenever the forgery was stored. A node that restored *before* the rotation may have taken one, so [reconcile](../docs/integrate/reconciliation.md) it |
| has the log pruned by false reports of backups | no longer: the sequencer forgets the member's promise at the rotation. What was pruned before is gone, which harms only a node that had not yet read it |
| convinces a member with the old keys | only until the overlap ends, and only in what somebody else puts in the log |
| signs a [receipt](../docs/integrate/receipts.md) | only for a trade from before the rotation. Old receipts stay valid, and `GetRegistry` lists `retired_keys` |
| passes for the member's API | not to a client whose profile has been [renewed](../docs/integrate/api.md#after-a-rotation). To any other, **yes** |
| calls the member's API, or reaches its object store | **yes.** Replace `token.key` and restart, and change the store's credentials |

A replica passes over the lost keys only if its member neither voted nor sent anything under them, and no twin has read anything with them. Otherwise it stops with `MISSING_KEY`, and needs the seed.
For that, a replica that has twins *claims* new keys in the log before it reads with them. If they are given up before any claim, it ignores them even if it has them.

`govern rekey-sequencer` refuses if the records pin another key for one of the other replicas than that replica shows, or than any copy at hand pins. So finish one replacement before you begin the next.
It also refuses a key that has been replaced before. `authority.pem` lists those, in lines that are no part of any certificate.
