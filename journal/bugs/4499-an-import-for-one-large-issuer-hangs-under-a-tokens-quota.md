# 4499: an import for one large issuer hangs under a token's quota

**Who found it.** It was left by the fix of [4207](4207-an-import-for-many-issuers-hangs-under-a-tokens-quota.md), and a model-run test of such remainders showed it.

**How it shows.** An issuer had 30,000 accounts, and its token one call a second with a burst of eight. An import of one position had not ended after 90 s.

**The cause.** The import begins again at the issuer's first page whenever the quota refuses one.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
