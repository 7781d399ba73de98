# 10511: a lost freeze was on no list

**Who found it.** An independent test of the operator's tools.

**How it showed.** Eight members each froze an account, and the sequencers came back on old disks within seconds. Up to five of them wrote no `lost-account-changes.csv`, so `accounts reopen` lifted freezes that had been confirmed.

**The cause.** The list is made from the abandoned store, which was synced about once a second. A node that proved the fork ended by itself, without the flush of an orderly stop. The manual excused a crash as well.

**The fix.** A freeze or a closure is confirmed only once the store has been synced. One sync serves all the calls that wait, and the thread then rests for as long as it took, up to 50 ms.
A node also flushes and syncs whenever its stream ends, unless the store itself has failed. That covers what it had only read, such as an issuer's freeze of its party.

The report's remedy was the second half alone, with a note that the list may be short. That leaves a kill, and a note is no fix. A journal of freezes beside the store would have been a second record to prune and to merge.

**What it cost.** The answer to a freeze waits for a flush and a sync. The freeze itself takes effect as early as before. A busy node that is sent freezes all the time flushes more often, and so writes rows of open trades that it would have dropped. That has not been timed.

**Which tests show it.** Its script, and `a_node_that_is_killed_as_it_confirms_a_freeze_lists_that_once_the_log_has_lost_it`.
