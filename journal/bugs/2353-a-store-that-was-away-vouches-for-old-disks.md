# Bug 2353: a store that was away vouches for old disks

**This bug is open.** It was found by an independent, model-run test of clients' records against the promises, at `85bf3a9d`. The store went away as the sequencers' disks were copied, and the ledger traded on for 15 s.
The copies were put back while the members that had traded were down. The store vouched, and the log forked.

**Why no rule seems to serve.** Nobody but its author has checked this argument. Take two histories that are the same until the copy. In one, every machine loses power at that moment. The other is the case above.
At the next start, the disks, the store and the members that are up hold the same bytes in both. So a rule must go on in both, or wait in both. To wait is to let absent members halt an ordinary restart with whole disks and a sound store.
The only other way is to confirm nothing while the store is away, and the ledger promises to trade through that.
