# Bug 1370: an issuer was told that nothing of a spent mandate had been used

**How it showed.** A new test of the Python client issued 9 under a mandate for 9 in all, and listed that mandate with `as_issuer`. The answer had `used.received` of 0.

**What caused it.** An issuer's node counts what a holder sends, since it answers for that. Only the holder's node counts what it receives. The listing read the same row at either.

**The fix.** A listing has `used` only at the grantor's own node. Counting receipts at the issuer's node too would have changed what it stores, and a log of format 4 must replay alike.
The price is as before: `import` learns only from the trade's abort that a holder's consent has been used up. `test_an_issuer_reads_its_register_as_of_an_offset` checks the listing.
