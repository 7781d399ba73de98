# 12856: two full disks that lag never free themselves

**It is open.** An independent test of the fix of [10102](10102-full-disks-stayed-full-after-restarts.md) found it. It is a case that this fix does not reach.

**How it shows.** The store is away until the log has filled the disks of four sequencers. Two come back on copies that lack the last megabyte, and have no room beyond those. The store returns and takes the backlog, but the log stays halted. No commit is lost. The disks had 5 to 6 MB, far less than the manual asks for, so larger ones may heal. Format 7 halts too.

**The cause,** as that test gives it. A replica that has restarted does not know how far members' disks reach, so what it frees of its log goes into its file `spare`. That leaves no room for the entries that it lacks, or for rewriting that file.

**Why it is not fixed.** No fix has been tried, for lack of time. Dropping spare copies for room would give up what protects an absent member from the loss of the store. More room on one of the two disks should end the halt, which was not run.

**Which test shows it.** Its script, which is expected to fail.
