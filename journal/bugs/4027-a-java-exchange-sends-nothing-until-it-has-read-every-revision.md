# 4027: a Java exchange sent nothing until it had read every revision

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** An exchange of one hold and 3,000 priorities sent nothing for 18 s. The trade settled, and the hold got `TOO_LATE`.

**The cause.** Every revision was read, one after another, before the first call went out.

**The fix.** Calls that need no revision go first. Reading each revision only when its call could be sent caused bugs 4200 and 4201.

**Which test shows it.** `holdGoesOutBeforeAnyRevisionIsRead`, which has been run only with the fix, and the script, which failed without it.

**The cost.** None. Revisions are still read one at a time: that exchange took 141 s with a development build on a very busy machine. A caller that gives `if_revision` needs no read.
