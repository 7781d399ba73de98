# 2031: a renumbered name made an honest trade malformed

**Who found it.** A model-run review of compact messages.

**How it showed.** After `resume-log` had given a name another number, a trade that a client sealed aborted as `MALFORMED`, and its id was used up.

**The cause.** The node can check only the names in its own view against the root.

**The fix.** A sealed trade says how often the log had been resumed when its client read the directory. With another count it gets `STALE_REGISTRY`, unless the log has its id already. The library then seals it again.

**Which test shows it.** `a_trade_that_was_sealed_with_the_names_of_a_lost_history_is_sealed_again`. It needs the new field, so it was not run without the fix. The first case has no script, and was not repeated.

**What it cost.** A byte in each sealed trade. One from before a resumption must be sealed again even if no name has moved. Clients and nodes of format 5 keep the bug.
