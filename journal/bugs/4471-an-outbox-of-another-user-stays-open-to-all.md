# 4471: an outbox of another user stays open to all

**Who found it.** A model's reading of the fix of bug 3433, which leaves it.

**How it showed.** The gateway goes on writing to an outbox that is open to all, if another user owns it.

**Why it stood.** Only its owner can change its mode. The gateway could refuse to start, but would then take no hold or cancellation after an upgrade (argued). No fix has been attempted.

**The fix.** It refuses to start, and says what the owner must run. A leak is worse than a stop that the operator sees at once, and holds can be given on the command line meanwhile.

**Which test shows it.** `a_gateway_refuses_to_start_on_an_open_outbox_that_it_cannot_shut`, and its script.
