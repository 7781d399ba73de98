# 10004: an extended day ended the trade of a node that went down

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** All had given today's close as their deadline. One side's node crashed just after its instruction, and governance extended the day. At the old close every party's instruction expired.

**The cause.** The coordinator had that side's release and no record, and took the end of the release for the end of the side. Its guard against a close that had moved read a table which format 7 never writes.

**The fix.** From format 8, each calendar notes the closes that it puts off. A release that lapses at one of those proves nothing, and the coordinator recalls the side, which answers with another release or with its expiry.

| option | why not |
| --- | --- |
| Let a release say that its deadline is a date | It changes an encoded type |
| Distrust any release that is older than the last calendar | A row that the walk has yet to reach makes a newer release with the old close. And a calendar that only adds days would cause recalls |
| Recall every release that lapses | It adds messages under overload, when most lapse |

**What it cost.** A table with a row for each close that was put off. If a side gave that very offset, and its node is down before its record, the others now learn of its expiry only when it is back. A close that was put off before the upgrade is not in the table.

**Which tests show it.** The script 10004, and `a_release_that_lapses_at_a_close_which_was_put_off_ends_nothing`.
