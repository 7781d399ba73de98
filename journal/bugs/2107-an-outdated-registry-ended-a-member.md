# 2107: an outdated registry ended a member

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** The sequencers restarted, and a member that had given up a lost seed ended with `MISSING_KEY`.

**The cause.** A replica refused a node for good by whatever registry it had applied so far. So did one that was merely behind, and a new certificate was refused in the same way.

**The fix.** Both refusals wait until the replica has reached a head that was confirmed after the request, in a log that is in no doubt. The connection is served nothing meanwhile.

**Which test shows it.** `only_a_replica_that_has_caught_up_turns_a_node_away_for_good` failed without the fix.

**What it cost.** A node that really is shut out learns it a round trip later, and not while the log is halted.
