# 3860: two replicas with one number deleted each other's backups

**Who found it.** An independent, model-run comparison of the manual with that of format 4, which found a warning in place of a fix.

**How it showed.** Two processes of one member ran with the same `backup.replica`, as after the chart is scaled or while a replaced machine still runs. One found a part of its backup missing. We did not stage a loss of both disks at that moment.

**The cause.** A writer takes every part in its folder that it does not need for a leftover.

**The fix.** A process stores a claim to its number, above any that is there (`backup/src/claims.rs`). It looks for a later one before each turn and each deletion. If there is one, it withdraws its promise, raises `BACKUP_FAILING`, and trades on.
It claims again once the folder has stood still for a minute and two intervals, and then begins as on an old disk.

Ending the earlier process, as a sequencer does, was rejected by reasoning. Its supervisor would start it again, and the two would end each other for ever.

**Which tests show it.** The script 3860 failed without the fix. `backup/tests/promises/claims.rs` has the rule, and `of_two_replicas_with_one_number_only_the_later_takes_backups` runs it on real processes. The simulator has no claims.

**What it cost.** One listing for each turn and each deletion. A deletion that was already under way can still land, like any late one. Builds of formats 4 and 5 pass over the claims, so they neither give way nor displace.
