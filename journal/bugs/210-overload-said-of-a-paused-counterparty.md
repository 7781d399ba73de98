# 210: `OVERLOADED_UNTIL_DEADLINE` was said when a counterparty was only paused

**How it showed.** A bank had 200 instructions with a counterparty whose node was paused as they were funded. Its instructions with a third bank, which never instructed, then failed for overload on an idle ledger.

**What caused it.** The funded instructions queued for their turns, the node reported that queue as an overload, and a report counted for every instruction of the node.

**How it was fixed.** A report now says where the bottleneck is, and an instruction counts only those in its own way (`participant/src/overload.rs`). The queue counts for an instruction that
stands in it, and not even then if a node that it needs was silent.

The same change ends a suspicion of bug 219. A report used to speak for the time before it was sequenced, so a late one turned an instruction that had been shown as expired into a failed one, and changed the
code that `GetTrade` gave. A report now changes nothing about any time before its own.

**Which tests show it.** `a_queue_for_turns_is_no_overload_to_an_instruction_that_does_not_stand_in_it` and `a_late_report_of_overload_changes_nothing_that_has_been_shown_as_expired` in `simulator/tests/overload.rs`.

**What it cost.** The format of the report and of its table changed. See also [209](209-expiry-said-under-overload.md).

**With the fix taken out.** The first test fails when the queue counts for every instruction, and the second when a report speaks for the time before it.
