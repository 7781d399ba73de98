# 8401: rings stayed open for minutes after links had failed

**Who found it.** An independent, model-run [check of the promises](../reviews/review-promises-with-fronts-and-the-bookkeeper.md#what-broke), in a starved run over three sites. Its record does not show the cause, so what follows is what we could reproduce.

**The cause.** The search has three pauses, and a failing link set off all of them.

| pause | grows with | up to |
| --- | --- | --- |
| A trade rests after its release | each release, even if the batch is [never sent](7402-a-rings-batches-never-reached-the-log.md) | 32 s |
| A candidate rests after a try | each try, even one that finds its trade resting ([2604](2604-a-ring-was-not-tried-behind-20000-larger-fails.md)) | 16 s more |
| [An absentee is kept apart](../a-batch-names-its-absentees.md) | each vote that it misses | 256 s |

On the stage we cut each node's link at random, for 0.3 to 3 s. With a cut every 5 s, 30 rings took 2 to 11 s, and with one every 2.5 s up to 46. Only the third pause makes minutes, and it takes four missed votes.

**The fix.** An absentee that falls silent is excused. The search already leaves out a silent member, for just as long as it is away.

We first kept the pause, since a hostile member could then fall silent on purpose. But such a member needs no such trick: it can accept a proposal and decline its release, which rests the others' trades too. The pause only ever guarded against a node that is broken and in touch.

**Which test shows it.** `a_member_whose_link_has_failed_during_batch_after_batch_is_netted_once_it_is_back`.

**What is left.** A batch's votes must all come within a quarter of the decision timeout. On a ledger that is slower than that, every batch is cut off.
