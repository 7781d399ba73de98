# 3980: a deadline that was told after the close was a fail of two days

**Who found it.** An independent, model-run test of the fixes to calendars and statements.

**How it showed.** A seller brought its deadline forward to today's close, and its node then failed. The buyer listed the trade as `UNSETTLED` today and as `EXPIRED` tomorrow.

**The cause.** Only an extension took its allegement along. An earlier deadline was alleged in a second message.

**The fix.** From format 6, every change of a deadline takes its allegement along, so the counterparties have both or neither. Naming the deadline in the notice of the expiry would have changed a statement that was final (argued).

**Which test shows it.** `an_earlier_deadline_reaches_the_counterparty_although_its_node_sends_nothing_more` failed without the fix.

**What it cost.** Such an amendment is larger.

**What is left.** If the counterparty's node has no room for it, the amendment goes alone, since nothing may block it. If the sender's node then fails until after the close, that is [4104](4104-an-expiry-that-a-node-passes-on-late-is-a-fail-of-two-days.md).
