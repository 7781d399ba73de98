# 3732: an overtaken list of names undid a correction

**Who found it.** It was left by the fix of [2502](2502-an-abandoned-proposal-undid-a-correction.md).

**How it showed.** A signed correction of two BICs was abandoned, and one of them was corrected otherwise. A governor with a program of its own then handed the first in, and undid the second.

**The cause.** The log refuses an entry whose topic has come up since, and an entry has one topic.

**The fix.** Compare and swap. From format 6, a change that gives reference data also says, under the directory's key, what those names had when it was drafted. Every reader passes over a name that has something else by then. The commands still refuse the whole proposal.

**What was rejected.** One topic for all reference data would have unrelated files void each other. A topic for each name would tell the sequencer which changes share names, and have every member keep millions.

**What that left.** The entry's other names still took effect, so half of an abandoned correction could stand. From format 7, readers drop all of an entry's corrections if one is overtaken.
The names that it adds still count, with their own reference data: a later piece may have been signed in advance, and list an instrument whose issuer this one adds.
The log itself cannot refuse the entry, as it cannot read names. So the test that asked for that was replaced by one of what readers have.

The first form of this had a fault, found by reading. A governor reads only the names that its draft concerns, so for one name alone it missed that another had been overtaken, and disagreed with the nodes.
It now also follows the names that were corrected together with those.

**Which test shows it.** `an_overtaken_correction_that_lists_several_names_corrects_none` checks the directory at a node and at a governor.

**What it cost.** A correction is up to twice as long. A name that was changed and then changed back does not count as overtaken.
