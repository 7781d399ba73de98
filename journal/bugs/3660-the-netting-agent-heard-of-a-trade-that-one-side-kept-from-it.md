# 3660: the netting agent heard of a trade that one side kept from it

**Who found it.** A review of the limits that the manual states.

**How it showed.** The agent learned the id and the sides of a trade, and who was short, although only one side had given `netting`.

**The cause.** A node suggested a trade on its own party's word. Nothing told it of the others' choice.

**The fix.** From format 6, a side's allegement tells the coordinator that it has opted in. Once all have, the coordinator tells the sides, and only then may a node name the trade. What was alleged before the upgrade is alleged again.

**Which test shows it.** `the_agent_hears_of_no_trade_for_which_some_party_has_not_opted_in`. There is no script, since no interface shows what the agent's node has read. We have not seen this fail without the fix.

**What it cost.** The coordinator's node learns which sides allow netting, and sends one more message for each such trade that waits. We have not timed a wave.
