# 3485: a withdrawn close ended the trades of a node that was down

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** Governance brought a close forward and put it back while the seller's node was down. The buyer's node ended the trade at the withdrawn time.

**The cause.** A node moved only its own parties' deadlines. For a counterparty's it depended on a new allegement.

**The fix.** Each node moves an alleged deadline by the rule by which its sender does. An allegement of a cut deadline also says which one was given, so that one which crosses a calendar is brought up to date as it arrives. A release that runs out at a close which has been put off ends nothing. A party that has made the cut time its own alleges again when the close moves.

**Which test shows it.** `a_close_that_is_withdrawn_while_a_node_is_down_ends_none_of_its_trades` and `the_deadline_of_a_counterparty_that_is_down_follows_its_close_as_far_as_it_has_consented` failed without the fix. `a_counterparty_learns_that_a_cut_deadline_has_become_the_partys_own` guards against going too far. The rule for releases has no test of its own.

**What it cost.** A notice and a table of format 6, and one more read for each allegement that is sent or dropped.
