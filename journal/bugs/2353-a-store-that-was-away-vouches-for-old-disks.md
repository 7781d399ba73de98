# Bug 2353: a store that was away vouches for old disks

**This is open.** It was called a limit, by [a proof that rests on our own choices](../what-no-rule-can-tell-apart.md#2353-a-store-that-was-away-vouches-for-old-disks). It was found by an independent, model-run test of clients' records against the promises, at `85bf3a9d`. The store went away as the sequencers' disks were copied, and the ledger traded on for 15 s.
The copies were put back while the members that had traded were down. The store vouched, and the log forked.

**Why no rule serves.** Take two histories that are the same until the copy. In one, every machine loses power at that moment. The other is the case above.
At the next start, the disks, the store and the members that are up hold the same bytes in both. So a rule must go on in both, or wait in both. To wait is to let absent members halt an ordinary restart with whole disks and a sound store.
The only other way is to confirm nothing while the store is away, and the ledger promises to trade through that.

**A second reading,** by a model that had not written the argument. **It stands.** Whatever the ledger writes after the store has gone is on the disks that are put back, or at the members that are away.

**What was tried.** The store was made to vouch only once most participants had connected. The staged case then held, though it would not if most had been off all along. But one absent member of two then halted an ordinary restart,
and 14 of the sequencer's tests of cold starts and old disks failed, among them `only_the_start_of_a_majority_waits_for_a_dead_member_and_not_for_long`. It was taken back.

**Which test shows it.** `old_disks_that_a_stale_store_has_vouched_for_halt_once_the_member_that_knows_is_back` demands the halt that follows, and so does its script.

[A later reading](../reviews/review-the-proofs-of-the-limits.md) found that the proof covers only a part, since the mediators had read the lost time and were back. [They now keep their position](../a-mediator-keeps-its-position.md), and halt that run before it forks. The limit is what is left when they are away or wiped too.

The tests of a mediator's faults had asserted that it loses no bytes with its disk. They now assert that a wipe takes its position, and that it keeps no more than that file.

**Since format 8** a cold start [waits for most of the mediators](../who-vouches-after-a-restart.md#the-mediators), so mediators that are away or wiped no longer let old disks go on. The script now demands that wait,
and so does `old_disks_wait_for_a_mediator_that_is_late_and_then_halt`. The loss is left where most mediators come back and know no better.

**What is open** is shown by `old_disks_that_a_stale_store_vouches_for_serve_no_fork`, which is expected to fail.
