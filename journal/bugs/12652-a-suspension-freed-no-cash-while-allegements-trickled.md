# 12652: a suspension freed no cash while allegements trickled

**Who found it.** An independent test of the fixes to ranks and bars. It came from 1b25d008, and format 7 passes its script.

**How it showed.** A counterparty's node was down, with 6,000 allegements waiting for it, and governance suspended it. Ten seconds later a high payment to it still kept its cash, and a funded payment to a third bank expired.

**The cause.** Only the scheduler tells the core of a new bar, and a look asked about bars only if nothing else was due. An allegement was due, and waited for the trickle. A burst defers messages in the same way.

**The fix.** A look that would defer its message first sends the notice of a new bar, if the instruction is matched and needs funds. The others keep nothing, so they may hear with their deferred message, and cost no notice.

**What it costs.** Each such instruction takes a place in a [shared notice](12653-an-issuers-freeze-used-up-the-holders-quota.md). It was not measured.

**Which tests show it.** `a_suspension_frees_the_funds_of_one_whose_allegement_waits_for_a_silent_node`, and script 12652.
