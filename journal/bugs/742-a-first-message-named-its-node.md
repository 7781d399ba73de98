# 742: a node's first message showed the path who was calling

**How it showed.** The fix for [a flood of handshakes](417-stolen-tls-keys.md#a-flood-of-handshakes) put the caller's certificate into the first message of each handshake, which is not encrypted. Until then TLS had hidden it. SECURITY.md admitted that.

**What caused it.** The knock was thought to be impossible to hide, since a node was taken to have only a hash of each replica's key. But `authority.pem` has each replica's whole certificate.

**How it was fixed.** A node pads its knock to one length, and encrypts it afresh for each connection, by HPKE to the key that it pins for that replica (`shell/src/knock.rs`). The replica opens it with its `node.key`.

**Which test shows it.** `a_first_message_does_not_show_who_is_calling` in `shell/src/tls.rs` failed with a knock in the clear. The test of the flood now gives its member the replica's pin, as every real node has, and asks what it did.

**What it cost.** Each end makes one more key exchange for each connection, and a stranger can make a replica do so. A replica's key now serves both for signatures and for that exchange, under HPKE's own labels.
Builds from before and after this change still connect, but neither hears the other's knock. Whoever later steals a replica's key can open the knocks that it has recorded. Whoever copies a knock can still crowd out its node, and may tell from that which other connections are that node's.

**A second reader** read this and the fixes of 740 and 741, and found no fault. A caller without a knock is served as before. The changed tests ask what they did.
