# 488: a token's connections were not counted

This is what was left of [410](410-unread-answers-filled-memory.md).

**How it showed.** One token opened eight connections with 24 exchanges on each, and read no answers. The node grew by more than 100 MiB, although the token's two budgets came to 36 MiB.

**What caused it.** An exchange whose answers cannot be sent reads no more calls. Those waited in the HTTP/2 library, up to the connection's window of 32 MiB, where no budget saw them.
A token could open as many connections as the node had files for.

**How it was fixed.** A task takes each request's body out of the connection as it arrives, and counts it against `unfinished_bytes` until the call has read it (`access/src/metered.rs`). Beyond the budget that request ends with `QUOTA_EXCEEDED`.
An answer's headers and trailers count against `unsent_bytes` until they are written. What a connection held before it first showed a token passes to that token. A quota has `connections`, by default 1,024,
and one more closes the caller's idlest. To refuse the newest would let dead connections, or a thief's, shut the caller out. A smaller window was the rival. It makes the library hang up on an honest client with many small calls.

**Which tests show it.** `a_token_cannot_multiply_its_budgets_by_opening_connections` and `one_connection_too_many_closes_the_callers_idlest_and_nobody_elses` in `harbourline/tests/api/unread.rs` failed without the fix.

**What it cost.** Each request with a body costs one more task and one more copy, which was not measured. An exchange whose client sends 128 MiB ahead of the answers that it reads now fails, where it was made to wait.
A caller with more than 1,024 connections to one replica needs the setting raised.
