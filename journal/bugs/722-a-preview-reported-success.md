# Bug 722: a preview of `resume-log` could report a loss of everything

A second reading of [129](129-a-void-order-was-said-to-have-succeeded.md) found it.

**How it showed.** On the cores, one replica had taken an order, and another was down, so there was no election yet. A mere question of what would be lost was answered with "begun", and so was an order with another offset.
By the command's code, the first would then have succeeded with "commits after offset 0 may be lost", and the second would have been called void. On real processes, `--lost-after 0` waited for the archive of a ledger that had never been resumed.

**What caused it.** The chosen replica did not look at which offset it was asked about. And a log that had never been resumed passed for one that had been resumed after offset 0.

**How it was fixed.** One test of whether the log has this very order now serves all of a replica's answers. Any other request waits for the election.

**Which tests show it.** `only_the_order_that_was_taken_is_said_to_have_begun`, in `sequencer/src/tests/resumption.rs`, failed before the fix, and so did the first assertion of [720](720-a-repeated-order-was-told-of-nothing.md)'s test.

**What it cost.** Nothing.
