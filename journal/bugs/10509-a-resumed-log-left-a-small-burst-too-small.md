# 10509: after `resume-log` had put format 7 in force, a small burst stayed too small

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** 20 payments took 13 s in place of 1 s, and `govern upgrade` mended nothing.

**The cause.** The upgrade changed quotas only if it also raised the format past 6.

**The fix.** `govern upgrade` adds the overdraft to any burst that cannot hold it, whatever format is in force. Nobody can have chosen such a burst since format 7, so that overrules no choice.

**Which tests show it.** The script 10509, and `an_upgrade_that_a_resumed_log_has_forestalled_still_makes_a_small_burst_hold_its_overdraft`.

**What it cost.** The member is slow until that command is given. The earlier default is not lowered on this way, since by then it may be a choice.
