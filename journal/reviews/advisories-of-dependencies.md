# Advisories of dependencies

**`Cargo.lock` has not had a full audit.** `cargo audit` could not fetch its database where this was written, so run it before you deploy.
Instead, on 4 January 2027, 29 of the 500 or so crates were looked up one by one in a stored copy of RustSec's database, whose newest
entry that we met was of 21 October 2026. They are those that parse bytes from the network or do cryptography, and some of theirs. jemalloc's
own C was not checked.

| advisory | crate | why it does no harm |
| --- | --- | --- |
| RUSTSEC-2024-0437: deep nesting overflows the stack | `protobuf` 2.28, through `raft` | It parses nothing. Replicas [have their own messages](../../crates/sequencer/src/consensus/message.rs), and build Raft's field by field. `raft` parses only entries that change its membership, and we make none |
| RUSTSEC-2025-0057: unmaintained | `fxhash`, through `raft` | No flaw is known |

- **Locked at a version that has the fix** for the latest advisory: `aws-lc-sys`, `bytes`, `h2`, `quick-xml`, `rand`, `rustls`, `rustls-webpki`,
  `time`, `tokio` and `tracing-subscriber`.
- **With advisories only of 2024 or before**, which were not read again: `axum-core`, `curve25519-dalek`, `ed25519-dalek`, `http`, `hyper`,
  `object_store`, `prost`, `tiny_http` and `tonic`.
- **With none:** `aws-lc-rs`, `hpke`, `jsonwebtoken`, `postcard`, `raft`, `s3s` and `serde_json`. Advisories that are only on GitHub were not looked at.

`cryptoki`, which loads a PKCS#11 module if one is configured, was added after that look-up. The module is the operator's own, and runs inside the node.

The console ships Preact 10.29.8, which has the fix for CVE-2026-22028, the only one that a search found, and htm 3.1.1, which was not looked up.
The Python client has no dependencies.
