# Releasing the archive

**Governance can tell the sequencers to stop waiting for one member's backups, and nothing is sequenced for somebody who is no member.** Built in `8f59978`.

## The problem

The archive is pruned in order, and only past envelopes that their recipients' backups cover. So one envelope for a member that never reports, or for an id that nobody
has, kept all that followed. The simulator knew: its hostile member had to report false backups, and runs with one were excused from pruning. That excuse is gone.

## A member that never reports

| option | verdict |
| --- | --- |
| Prune by itself after some days | Argued. An honest member that is down over a holiday would be lost with nobody having decided it |
| Move the member's envelopes into objects of its own | Argued. It loses nothing, but the store still grows at the member's quota, so a release is needed anyway |
| Release it up to an offset | Argued. A hostile member sends itself another envelope a moment later |
| **Release it until that is undone** | Built. It is a flag in the roster, and pruning takes the member's backups to reach for ever |

Nothing in serving changed. The archive already records each member's last envelope before every segment, so a reader that has missed one is told `LOG_PRUNED` whatever
the reason. The alarm names whoever the oldest segment waits for, and so may name others after a release.

## An id that nobody has

We first meant to release such ids too. But ids are given in order, so an attacker would write to the next one, and the member that was later admitted under it would
find its first envelope pruned, with no backup, and never start. So the roster tells the sequencer who is a member, and the leader passes over a submission that names anybody else.
The leader counts an admission from when it stamps it, since a follower's reader may learn of it before the leader has applied it.

## To run it again

```sh
cargo test --workspace --lib tests::quotas
cargo test --workspace --test hostile the_archive_is_released
cargo test --workspace --test seeds quota
```

Each fails with the release and the check of recipients switched off.
