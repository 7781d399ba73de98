# 2462: repeated holds were never answered

**Who found it.** An independent, model-run test of the clients.

**How it showed.** 20,000 holds were repeated on one exchange, and not one was answered.

**The cause.** Each sent a read barrier of its own. The store remembers 256, so they pushed each other out before their calls looked.

**The fix.** Calls that amend or cancel share the node's one barrier at a time, and are polled when it has passed. Remembering more would only have moved the limit (argued).

**Which test shows it.** `thousands_of_repeated_holds_are_all_answered` in `harbourline/tests/api/retractions.rs`.

**What it cost.** Such a call may wait for the rest of the barrier before its own.
