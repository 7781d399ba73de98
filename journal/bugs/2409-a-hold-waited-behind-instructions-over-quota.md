# 2409: a hold waited behind instructions over quota

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A hold came after 10,000 instructions that were over quota, and its sale settled.

**The cause.** Tasks began strictly in order, and 2,048 that waited for the quota filled the window.

**The fix.** Holds and cancellations have a lane of their own. A task that waits takes only its number and reference in memory, so the inbox is
emptied up to about a million tasks. Over HTTPS, other requests are still refused beyond 16,384.
A look-up that catches up waits for the member's quota too, so holds and cancellations take names as the node has read them.

It still waited for a sese.023 or a priority with its own `TxId`, and its reads of names and of the offer counted against the token's quota. It now passes
those after a second, once its offer has been made, and reads with `before_change` (3631). It keeps its place after a release, whose offer is still held.

**Which test shows it.** `a_hold_passes_instructions_that_wait_for_a_quota` and `a_hold_passes_a_repeat_and_a_priority_of_its_own_that_wait_for_a_quota`.

**What it cost.** Each message is parsed once more.
