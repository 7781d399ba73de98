# 12654: after the upgrade, a low payment passed a normal one that had been suspended

**Who found it.** An independent test of the fixes to ranks and bars. It came from 1b25d008, and format 7 passes its script.

**How it showed.** A member with 3,000 open instructions was down from before the upgrade until a suspension had ended. When it was back, its low payment took the cash of a normal one.

**The cause.** The upgrade lists nothing under its bars, and left that to the scheduler's rescan. A late member reads the lifting before its rescan has sent anything, so the list was empty, and only high ones were woken.

**The fix.** The upgrade notes whether anything can be barred. If so, the first lifting afterwards reviews the book as format 7 did for a suspension: 1,024 rows at once, and the rest by the log's time while low ones give way. That also lists all that are still stopped, so it happens once. A walk at the upgrade itself was turned down, since it would stop low payments where nothing is ever lifted.

**What it costs.** Once, a node's low payments wait for 1 s for each 6,400 open instructions beyond the first 1,024, even if the rescan had listed all. That walk is on the thread that votes, as in format 7, and as there it keeps no order within a rank beyond its first page. It was not measured. One table of format 8.

**Which tests show it.** `a_suspension_that_ends_just_after_the_upgrade_wakes_every_rank_without_the_rescan`, and script 12654.
