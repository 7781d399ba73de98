# 12750: a grant for a span undid a later revocation

**Who found it.** An independent, model-run test of the fixes for a cut-off replica and for the libraries.

**How it showed.** `mandate grant --for 1h` waited on a stalled line, and the desk revoked 2.5 s later. The grant then succeeded, and the grantee took the cash.

**The cause.** The command read the node's clock first, and that was the read that waited. The library's call began afterwards, so the fix of
[12110](12110-a-grant-that-waited-for-its-line-undid-a-revocation.md) had no age to take off.

**The fix.** The command takes its `as_of` before any other read, with `--renew` too.

The other commands were read for the same mistake. Amendments and `accounts open` begin with the library's call, and `import` grants as of its own listing.
`accounts reopen` may list its parties first, but opens only what a resumed log alone has frozen. It was left as it is.

**Which test shows it.** The script 12750. There is no Rust test.

**What it cost.** No further call. The window of 0.5 s that 12110 leaves is the same here.
