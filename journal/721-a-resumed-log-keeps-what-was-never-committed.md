# Bug 721: a resumed log can have trades before its offset that no client was told of (open)

A second reading of [123](123-old-disks-passed-over-the-archive.md) found it.

**How it showed.** On the cores, the leader was cut off, and all disks were copied before its successor had been elected. The sequencers later came back on those copies, and halted as they should. The archive had nothing later, so `resume-log` went on from the copies.
It kept the deposed leader's last entries, which the true log never had, and named their end. Every node's books agree with the resumed log. But a client that undoes what came after that offset, and follows on from it, never learns of the trades in those entries.
A storm of ordinary faults showed the same in 2 of some 400 rollbacks.

**What caused it.** Old disks hold an election before they halt, which copies those entries to all and commits them. After that they look like any others.

**What has been fixed.** When most replicas have started, they note beside their marks which of the last entries no majority had. If a witness then shows that the lost history had another leader, the order cuts those off, unless a mark or a witness shows that they were committed.
That is the rule that a lone survivor already had. A thousand storms with copies from a failover then showed no such entry, and nor did 1,200 with clocks that jump. With the note in memory alone, 8 of those 1,200 did.

**What is left.** If the old disks go on unnoticed, the entries have been served, and can no longer be cut off. Nor can they be dropped beforehand, since they may be the last commits of the true log.
Clients of the other branch would have to be told an earlier offset than that of the fork. The abandoned range cannot say that, because it also decides whose receipts are void, and those trades stand. After such a fork, have applications list their contracts afresh.

**What was tried for that.** An order and a range were given one more offset, up to which both branches are known to be the same. `resume-log` named it after a fork, and `OFFSET_ABANDONED` gave it as its `earliest_offset`, while the ends of the ranges stayed as they are.
It came from the two branches' lists of epochs, or else from the kept log, in which a leader that went on from entries that no majority had stamped the offset before those. The expected failure then passed, and so did tests in which only a member or only the real disks knew of the fork.
That change is not in this version. It alters the format of every entry, and was ready too late for a second reading and for runs on real processes.

The attempt showed two more things. An order for which no witness can vouch keeps such entries too, with the same effect. Naming the earlier offset there made the simulator fail, since the operator was asked to give up what a sound disk had, so only `earliest_offset` can be earlier.
And clients are sent back too little in another kind of fork, which is [724](724-a-client-of-old-disks-misses-the-real-branch.md).

**Which tests show it.** `a_resumed_log_has_nothing_before_its_offset_that_the_lost_one_lacked`, in `sequencer/src/tests/resumption.rs`, failed before the fix. `nor_has_it_if_the_old_disks_have_gone_on_unnoticed` is expected to fail.

**What it cost.** The marks on disk and in messages have one more field, in format version 4. Up to 24 entries may now be given up although they were committed, if nothing shows that. They are after the offset that is named.
That can also happen after an ordinary loss of power, if the only survivor of a later disaster was cut off just after the first election.

**A later reading** of the fix, of the code alone, found nothing. An entry that a mark or a witness covers is kept whatever the note says, and the note counts only while the log still ends in the entry that it names.
