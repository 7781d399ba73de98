# 3442: `resume-log` dropped changes at a sequencer of format 5

**Who found it.** An independent test of the fixes to the ordering service. No release had it.

**How it showed.** 200,000 instruments and a suspension were lost, and the new command resumed the log of sequencers of format 5. The suspended party's payments committed for a while.

**The cause.** The fix of [2103](2103-resume-log-failed-after-a-large-change.md) sends large changes in several requests, of which such a replica keeps only the last.

**The fix.** If it needs several, the command first dials every replica, and fails with `VERSION_MISMATCH` if a link has an older version. It then speaks only format 6 or later, so that an older one which starts meanwhile cannot take the order. That last case was not tried.

**Which test shows it.** `a_log_is_not_resumed_with_more_lost_changes_than_a_sequencer_of_format_5_keeps`. It was not run without the fix.

**What it cost.** Such a ledger stays halted until its sequencers run the new build. That needs no `govern upgrade`.
