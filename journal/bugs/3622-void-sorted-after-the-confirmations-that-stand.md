# 3622: `VOID` sorted after the confirmations that stand

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A bank that took messages by name booked a trade twice, and then struck out both.

**The cause.** A `VOID` was dated with the present, and what was told again with its own offset.

**The fix.** A `VOID` is dated at the end of the lost time. What is told afresh about an offset in that time, such as an expiry or a statement, has an id that sorts just after it, in the order of those offsets. Dating it at the start of that time would put the void messages after it (argued).

**Which test shows it.** `a_void_sorts_between_what_it_voids_and_what_is_told_in_its_place`.

**What it cost.** Those ids have another form, and their `CreDt` is the end of the lost time.
