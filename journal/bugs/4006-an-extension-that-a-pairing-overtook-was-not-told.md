# 4006: an extension that a pairing overtook was not told in time

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** A buyer extended its offer just as the seller made its own. The extension was confirmed, and both expired at the old time. This was left of 3605.

**The cause.** The extension had no allegement with it, and the node meanwhile alleged the old deadline. The correction could come too late, or never.

**The fix.** A change says with what its offer was paired. If a receiver's extension finds another pairing, it takes its revision and alters nothing, and its call sends it again with the allegement. A first attempt only held the answer back until the correction was in the log, which does not help if that comes too late.

**Which test shows it.** `an_extension_that_a_pairing_overtakes_is_confirmed_only_once_the_counterparty_has_it` failed without the fix. Two tests in `simulator/tests/offers.rs` had demanded that such an extension take effect untold, one of them although both offers then expired. They now demand the new rule.

**What it cost.** Such an extension takes two trips through the log, and is `TOO_LATE` if the second is.

**It also took two revisions,** which a model-run check of clients' records met in about two runs of five. It now takes one: see [the rule for changes](../judging-a-change.md). Putting the pairing into the tag was rejected, since two changes of one revision could then be sequenced.
`an_extension_that_crosses_the_match_takes_one_revision` and `a_hold_that_lost_its_turn_to_such_an_extension_is_sent_again_at_once_and_ends_it` show it.
