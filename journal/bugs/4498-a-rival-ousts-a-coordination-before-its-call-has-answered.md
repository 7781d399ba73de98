# 4498: a rival ousts a coordination before its call has answered

**Who found it.** It was left by the fix of [4203](4203-a-repeat-that-hung-up-let-a-rival-in.md), and a model-run test of such remainders showed it.

**How it shows.** Under format 5, a replica's link stalled for 2 s while its coordination was pending. A repeat hung up at the twin, a rival was taken there, and the trade never settled.

**The cause.** The repeat's barrier says that all calls are over, until the first call has answered it.

**The fix.** [The coordination itself is logged](../pending-means-sequenced.md), and nothing trades under format 5 any more.

**Which test shows it.** Its script, now under the present format, and `a_repeat_that_hangs_up_lets_in_no_other_time`.
