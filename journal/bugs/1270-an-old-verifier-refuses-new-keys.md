# Bug 1270: a verifier of format 4 refuses the keys that this release exports

**This bug is open.** It breaks promises S22 and V2, since [the page on upgrades](../../docs/operate/upgrade.md) says that verifiers of format 4 keep working.

**How it showed.** In an upgrade run of the outside check at `b9abfcad`, with seed 12703, `verify` refused 184 genuine receipts, in the stretches in which the build of `72e20d23` was the verifier.
By hand, that build answers `BAD_KEY_FILE` to what the new `public-keys` prints. The receipts themselves are sound.

**What causes it.** `PublicKeys` shares the messages `Party` and `Instrument` with the registry. Those have gained `number`, `bic`, `is_issuer`, `decimals`, `isin` and the kind `KIND_EQUITY`.
The export prints most of those fields even when they are empty, and the old reader takes nothing that it does not know. With the fields removed and the kind replaced, it verifies the receipt.

**The remedy** would be messages of its own for `PublicKeys`, with only what format 4 had.
