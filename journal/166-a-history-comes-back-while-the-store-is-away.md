# Bug 166: a history that was given up comes back if the log is resumed while the store is away

**How it showed.** On the cores, the log was resumed, and the archive recorded that. Every disk was then put back to a copy from before the order, while the object store was away and the members were silent.
No witness could vouch for the log, so governance resumed it. It went on with a commit that the first order had given up. When the store was back, no replica raised an alarm.
The commits of the resumed log were lost too, but those were after the offset that was named.

**What causes it.** An order for a log that nobody can vouch for does not wait for the archive, so the fix of [120](120-second-disaster-brings-a-history-back.md) does not apply. Its resumption is then the latest,
and nothing holds it against the earlier one that the archive has.

**It is open.** No fix has been tried. While the store is away, no replica can know. It could halt once the archive shows a resumption that its log lacks.

**Which test shows it.** `a_history_that_was_given_up_does_not_come_back_unnoticed_while_the_object_store_is_away`, in the sequencer's crate, is expected to fail.
