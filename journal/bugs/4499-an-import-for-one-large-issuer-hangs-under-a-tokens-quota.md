# 4499: an import for one large issuer hangs under a token's quota

**Who found it.** It was left by the fix of [4207](4207-an-import-for-many-issuers-hangs-under-a-tokens-quota.md), and a model-run test of such remainders showed it.

**How it shows.** An issuer had 30,000 accounts, and its token one call a second with a burst of eight. An import of one position had not ended after 90 s.

**The cause.** The import begins again at the issuer's first page whenever the quota refuses one.

**Fix.** The library's stream of balance pages goes on after a refusal for load, with the page that was refused. The import waits for room for each page, and no longer for the listing.

**Which test shows it.** Its script.
