# 410: unread answers filled a node's memory

**How it showed.** A thousand listings that one connection of a read-only token never read held 1.6 GB. Without any token, unread streams of reflection held 430 MiB.

**What caused it.** Nothing counted answers. A stranger was charged a flat sum for each request, and not at all once any call on its connection had shown a token.

**How it was fixed.** A token's quota has `unsent_bytes`, by default 64 MiB (`access/src/unsent.rs`). An answer is counted from when it is made until its last byte is written, and a stream by the most that it has had
waiting. Beyond the budget a large answer is dropped: a read gets `QUOTA_EXCEEDED`, and a call that has taken effect gets `UNAVAILABLE`. At four times the budget, a connection that adds more is closed. A call without a token
counts against the last token on its connection, or else in the reception, which now also counts its answers and what reflection keeps. A caller has eight long reads at once, and the gateway converts four large answers at once.

**Which test shows it.** The two tests in `harbourline/tests/api/unread.rs` failed with the earlier build. The script 410 holds, with the node 213 MiB larger than before it. A first version, which did not allow for JSON
being longer than gRPC, held 400 MiB.

**What it cost.** A caller that reads more than 64 MiB slowly is told to try again. Each piece of an answer costs an allocation and a few locks, which was not measured. Connections were still not counted, and each could
hold 32 MiB of requests and the headers of its answers. That was [bug 488](488-connections-are-not-counted.md).

**A case that the first fix missed.** A token that acts for all parties had no budget unless it was given a quota. It now has 512 MiB for unread answers and as much for unfinished requests, and still no rate.
`a_token_for_all_parties_has_no_rate_but_cannot_fill_the_memory` in `access/src/quota.rs` failed without that. Its calls are now counted like any other's, and eight of its listings are read at once. That cost was not measured.
