# Bug 721: a resumed log can have trades before its offset that no client was told of

A second reading of [123](123-old-disks-passed-over-the-archive.md) found it.

**How it showed.** On the cores, the leader was cut off, and all disks were copied before its successor had been elected. The sequencers later came back on those copies, and halted as they should. The archive had nothing later, so `resume-log` went on from the copies.
It kept the deposed leader's last entries, which the true log never had, and named their end. Every node's books agree with the resumed log. But a client that undoes what came after that offset, and follows on from it, never learns of the trades in those entries.
A storm of ordinary faults showed the same in 2 of some 400 rollbacks.

**What caused it.** Old disks hold an election before they halt, which copies those entries to all and commits them. After that they look like any others.

**What has been fixed.** When most replicas have started, they note beside their marks which of the last entries no majority had. If a witness then shows that the lost history had another leader, the order cuts those off, unless a mark or a witness shows that they were committed.
That is the rule that a lone survivor already had. A thousand storms with copies from a failover then showed no such entry, and nor did 1,200 with clocks that jump. With the note in memory alone, 8 of those 1,200 did.

**If the old disks go on unnoticed,** the entries have been served, and can no longer be cut off. Nor can the abandoned range take them in, since it decides whose receipts are void.
So an order and a range now have one more offset, `shared_through`, up to which both branches are known to be the same. That is what `resume-log` names, and what `OFFSET_ABANDONED` gives as its `earliest_offset`. The ends of the ranges are as before.
If both branches' lists of epochs are at hand, it is exactly where they part. Otherwise the kept log says it: a leader that goes on from entries which no majority had stamps the offset before those, and its epoch keeps that for ever.
An order also keeps such entries if no witness speaks for or against them. It then names their end, as before, and only `earliest_offset` is before them.
Naming the earlier offset there was tried, and the simulator refused it (seeds 487, 4000000580 and 9000000046), since the operator was asked to give up what a sound disk had.
So in that case a client that goes by the operator's offset alone, and never names its own to a node, can still miss those entries.

**What was left** was [724](724-a-client-of-old-disks-misses-the-real-branch.md), and [626](626-a-lost-offset-that-the-kept-branch-has-passed.md) if both branches have used the same offsets.

**Which tests show it.** `a_resumed_log_has_nothing_before_its_offset_that_the_lost_one_lacked`, in `sequencer/src/tests/resumption.rs`, failed before the fix. So did `nor_has_it_if_the_old_disks_have_gone_on_unnoticed` and the tests in `sequencer/src/tests/forks.rs`.
What a participant answers is checked by `a_client_of_a_lost_branch_is_sent_back_for_what_the_log_has_kept_without_it`, in `simulator/tests/hostile/ids.rs`. No test runs an unnoticed fork from such copies on real processes.

**What it cost.** The marks on disk and in messages have one more field, in format version 4. Up to 24 entries may now be given up although they were committed, if nothing shows that. They are after the offset that is named.
That can also happen after an ordinary loss of power, if the only survivor of a later disaster was cut off just after the first election.
A stamp, an epoch, an order and a range each have one more field, which adds 2 to 17 bytes to an entry. The API's messages are unchanged.
An `earliest_offset`, and the offset that is named after a fork, can be up to 24 entries earlier than it need be. Clients then undo trades that stand, and are told of them again.

**A later reading** of the first part of the fix, of the code alone, found nothing. An entry that a mark or a witness covers is kept whatever the note says, and the note counts only while the log still ends in the entry that it names.
