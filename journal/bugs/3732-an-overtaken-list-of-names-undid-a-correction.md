# 3732: an overtaken list of names undid a correction

**Who found it.** It was left by the fix of [2502](2502-an-abandoned-proposal-undid-a-correction.md).

**How it showed.** A signed correction of two BICs was abandoned, and one of them was corrected otherwise. A governor with a program of its own then handed the first in, and undid the second.

**The cause.** The log refuses an entry whose topic has come up since, and an entry has one topic.

**The fix.** Compare and swap. From format 6, a change that gives reference data also says, under the directory's key, what those names had when it was drafted. Every reader passes over a name that has something else by then. The commands still refuse the whole proposal.

**What was rejected.** One topic for all reference data would have unrelated files void each other. A topic for each name would tell the sequencer which changes share names, and have every member keep millions.

**Which test shows it.** `an_overtaken_correction_that_lists_several_names_undoes_nothing`. It checks the directory at a node and at a governor. `nor_does_an_overtaken_correction_that_lists_several_names` asks the log to refuse the whole entry, and is still expected to fail, so that part is open.

**What it cost.** A correction is up to twice as long. The entry's other names do take effect, as the quorum signed them. So does one that was changed and then changed back.
