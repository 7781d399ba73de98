# Bug 1270: a verifier of format 4 refuses the keys that this release exports

It broke promises S22 and V2, since [the page on upgrades](../../docs/operate/upgrade.md) says that verifiers of format 4 keep working.

**How it showed.** In an upgrade run of the outside check at `b9abfcad`, with seed 12703, `verify` refused 184 genuine receipts, in the stretches in which the build of `72e20d23` was the verifier.
By hand, that build answers `BAD_KEY_FILE` to what the new `public-keys` prints. The receipts themselves are sound.

**What causes it.** `PublicKeys` shared the messages `Party` and `Instrument` with the registry. Those had gained `number`, `bic`, `is_issuer`, `decimals`, `isin` and the kind `KIND_EQUITY`.
The export prints most of those fields even when they are empty, and the old reader takes nothing that it does not know. With the fields removed and the kind replaced, it verifies the receipt.

**The fix.** `PublicKeys` has messages of its own, `HostedParty` and `IssuedInstrument`, with the fields and numbers that format 4 had. The price is that `verify` no longer knows any decimals.
It prints smallest units and says so. That suits a proof, since nobody signs the decimals and governance can correct them.
A test lists the fields of exported keys and of an ordinary receipt, because JSON shows an empty field too. A new one must be `optional` or a message, and absent where it does not apply.

## Its siblings

**One equity stopped every old client.** Those read the whole registry before they seal, and refuse a kind that they do not know.

| option | why not, or why |
| --- | --- |
| Show an equity as a fund only to a caller that seems old. | That is code for old programs alone. |
| List equities in a field of their own. | An old client could neither trade one nor verify its receipt, and each new one would have two lists to join. |
| Keep the three kinds, and add `is_equity`. | **Chosen.** The ledger tells only cash from the rest, so the difference is reference data, like an ISIN. Files and commands still say `equity`. |

The only other enumeration that has grown is an obstacle's kind, and old clients read an unknown one as "the others". They also keep an unknown error code's name.

**The old `replay --cluster` refuses a new `cluster.toml`**, since it looks for the trace's instruments there. This break stays. The list made every command parse, and every listing rewrite, a file of all instruments
([bug 992](992-listing-a-security-was-quadratic.md)), and nothing but an old driver would read it. The upgrade step is to run the same command with the new binary.

**Tried with the build of `72e20d23`.** Before the fix, its `verify`, `registry`, `issue` and `public-keys` failed on a ledger with an equity. After it, that build issued the equity and verified the receipt, and both builds exported the same bytes as keys.
