# 2100: the sequencers of a lost site could not be moved

**Who found it.** An independent test of the ordering service, at `85bf3a9d`.

**How it showed.** Of six, two were lost, and the move of each was refused because the other was not ready.

**The cause.** The command asked that all the others be ready, which was right for three.

**The fix.** It asks that only if the replica to be moved is ready itself, since only then does the move take one away. The restart rule still decides when the new process counts.

**Which test shows it.** `both_sequencers_of_a_lost_site_are_moved_and_no_running_one_meanwhile`.

**What it cost.** Nothing.
