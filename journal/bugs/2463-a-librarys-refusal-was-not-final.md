# 2463: a library's refusal was not final

**Who found it.** An independent, model-run test of the clients.

**How it showed.** A coordination without an expiry was `REFUSED` after 30 s. The sides then instructed, and the very same call committed.

**The cause.** The node closes an id only for a call without an expiry, and the libraries put in a new one of their own for each call.

**The fix.** Before a library passes on a refusal at an expiry of its own choosing, it sends the call once more with `close_if_refused`. Sending it without an expiry would have doubled the wait, and a sealed trade has its expiry inside (argued).

**Which test shows it.** `a_refusal_at_an_expiry_that_the_library_chose_is_final` in `harbourline/tests/api/trade_ids.rs`. Python has only the script, and Java no test.

**What it cost.** One more round trip and one notice for each such refusal. A node of an earlier release does not close the id.
