# 740: a thief's open connection outlasted a sequencer's new key

**How it showed.** A reader of [bug 417](417-stolen-tls-keys.md) saw it, and a test on real processes then showed it. A thief connected to a replica with another replica's `node.key`. After `govern rekey-sequencer` it was still heard as that replica,
until the operator restarted the node. So was a thief whom a member had dialled.

**What caused it.** A node compared a certificate with its pins only in the handshake.

**How it was fixed.** Each node reads its pins twice a second, on a thread of its own, and a connection compares its peer's pin with them before each read and write (`shell/src/pins.rs`). That is one place for every connection
with a replica, whichever end has dialled. The connections of a member's or a governor's retired keys, and of a revoked token, were already closed. What the thief had said of addresses was [bug 741](741-a-thiefs-addresses-outlasted-the-key.md).

**Which tests show it.** `nor_does_what_a_thief_has_opened_or_said_before_that_outlast_it` in `harbourline/tests/hostile/identity.rs`, and `a_connection_ends_once_its_replicas_key_has_been_replaced` in `shell/src/tls.rs`. Both failed without the comparison.

**What it cost.** Each node has one more thread, which reads a small file twice a second. The robbed replica itself is cut off as soon as the others have the new pins, where it could go on until its restart.
