# Bug 978: small wrong answers at the edge

| fault | fix, and why that one |
| --- | --- |
| `--settle-by` took a time without a zone for UTC | It is refused. Taking it as local time would make one command mean different moments on two machines. A test had asserted that it was read, and now asserts the refusal. |
| `eur` could be listed beside `EUR` | `init` and a governor's draft refuse it. Nodes do not check, so a ledger that has both still replays and opens. |
| `token` took a misspelt party, and `--read all` named a party "all" | The name must be in `cluster.toml`, or else in the running node's registry. The file alone would not do, since a bundle's copy is older than any party added since. With neither at hand only `all` is refused, so that a node's folder alone can still issue tokens. |
| A page token with `+` failed in a query | The gateway reads a space in a field of bytes as `+`. Writing URL-safe base64 would have broken programs that decode the standard alphabet. |
| `submit --file` refused the API's form of a leg | It takes `KIND_ISSUE` beside `issue`, and an amount as a string. |
| A profile that only reads needed a sealing key | The key is optional, and sealing without one fails with `INVALID_PROFILE`. A random key in its place would have turned every retry after a restart into an `ID_CONFLICT`. |
| The definition had no `go_package` or `java_package` | It has both. Java's is the name that `protoc` chose anyway, so no import changes. |

[A second reading](../reviews/review-the-edges.md) had `harbourline contracts` print page by page.
