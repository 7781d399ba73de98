# 488: a token's connections are not counted

**This bug is open.** It is what was left of [410](410-unread-answers-filled-memory.md).

**How it showed.** One token opened eight connections with 24 exchanges on each, and read no answers. The node grew by more than 100 MiB, although the token's two budgets came to 36 MiB.

**What causes it.** An exchange whose answers cannot be sent reads no more calls. Those wait in the HTTP/2 library, up to the connection's window of 32 MiB, where no budget sees them.
A token may open as many connections as the node has files for.

**Why it is not fixed.** No fix was built. A smaller window makes the library hang up on an honest client that has many small calls in progress. A limit on a token's connections would have to be
very low to bound much, and would shut out a bank whose many processes have the same rights. The bytes in the window need counting where they are received.

**Which test shows it.** `a_token_cannot_multiply_its_budgets_by_opening_connections` in `harbourline/tests/api/unread.rs` is expected to fail.

**What to do meanwhile.** Put a proxy that limits connections in front of customers whom you do not trust.
