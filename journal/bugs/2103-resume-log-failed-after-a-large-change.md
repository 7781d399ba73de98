# 2103: `resume-log` failed after a large change

**Who found it.** An independent, model-run test of `85bf3a9d` on real processes.

**How it showed.** 200,000 instruments were added while the object store was away, and the sequencers' disks were lost. `resume-log` said that no sequencer answered, and the ledger stayed halted.

**The cause.** All lost changes went in one request, and a replica hangs up on one of more than 4 MiB.

**The fix.** They go in as many requests as they need, which the replica adds up to 256 MiB. Any beyond that are sent once the log has been resumed, which was not tried. The command's patience grows with their size, and the replica's inquiry does not lapse while they arrive.

**Which test shows it.** `lost_changes_come_back_that_are_too_large_for_one_request`.

**What it cost.** No format changes. A replica of an earlier build keeps only the last request, which was [3442](3442-resume-log-dropped-changes-at-format-5.md).
