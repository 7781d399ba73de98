# 2462: repeated holds were never answered

**Who found it.** An independent, model-run test of the clients.

**How it showed.** 20,000 holds were repeated on one exchange, and not one was answered.

**The cause.** Each sent a read barrier of its own. The store remembers 256, so they pushed each other out before their calls looked.

**The fix.** Calls that amend or cancel share the node's one barrier at a time, and are polled when it has passed. Remembering more would only have moved the limit (argued).

**Which test shows it.** `thousands_of_repeated_holds_are_all_answered` in `harbourline/tests/api/retractions.rs`.

**What it cost.** Such a call may wait for the rest of the barrier before its own.

**It came back under format 7 (6350).** The test ran out of its 120 s in CI, and took 115 s on four busy cores. A repeated hold now waits for a barrier and then needs a revision.
Calls left their barrier one by one, through a fair lock, so each could take a revision of its own, and each revision woke all the others (argued from the code, not profiled).
They now await one shared future, and leave together. Answering a repeat without a revision, as format 6 did, would have been cheaper, but lets a release that was given up lift it.
