# Bug 166: a history that was given up comes back if the log is resumed while the store is away

**How it showed.** On the cores, the log was resumed, and the archive recorded that. Every disk was then put back to a copy from before the order, while the object store was away and the members were silent.
No witness could vouch for the log, so governance resumed it. It went on with a commit that the first order had given up. When the store was back, no replica raised an alarm.
The commits of the resumed log were lost too, but those were after the offset that was named.

**What caused it.** An order for a log that nobody could vouch for did not wait for the archive, so the fix of [120](120-second-disaster-brings-a-history-back.md) did not apply. Its resumption was then the latest,
and nothing held it against the earlier one that the archive had. An order also succeeded without being archived if the store was away just then, so that no later one could have known of it.

**How it was fixed.** Both exceptions are gone. The archive is the one record of the orders that have been obeyed: none is proposed or taken while it cannot be read, and none succeeds until it is there.
Halting once the store is back was the other way. It was not built, since trades that members were told to undo would stand again until then.

**Which tests show it.** `a_history_that_was_given_up_does_not_come_back_while_the_object_store_is_away` and `a_resumption_does_not_succeed_until_the_object_store_has_it`, in the sequencer's crate. Both failed before the fix.
The first takes the place of the test that was expected to fail, which needed the order to be taken, and was content with a late halt.
`governance_can_have_a_log_go_on_for_which_no_witness_can_vouch` demanded the bug. Its store now answers, and has no recent note.

**What it cost.** Availability. If most sequencers restart while the object store and some participant's node are away, governance can no longer end the halt by itself. One of the two must come back, or an operator must accept a new store
with `label-store`, and so give up what the old one recorded. While the store refuses uploads, `resume-log` fails and says that it waits for the archive, although the log goes on.

**A second reading** found two ways round the rule, [124](124-an-order-rested-on-an-old-look.md) and [128](128-a-resumed-log-vouched-for-itself.md). Both changed tests are as strict as before. The first now forbids the order, where it allowed a late halt,
and the old form of the second did demand the bug.
