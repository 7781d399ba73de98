# 418: open requests kept memory that no budget counted

**How it showed.** It was found while fixing [488](488-connections-are-not-counted.md). A token with 4 MiB of `unfinished_bytes` kept ten exchanges open that had each taken a call of 1 MiB, and was refused nothing.

**What caused it.** An exchange's buffer never shrinks, but a call was counted only until it was whole. A request's headers, which may have 272 KiB, are kept until its body has come, and were not counted at all.
A caller may have 32,768 of either open.

**How it was fixed.** A body counts for its headers, for 4 KiB, and for the largest message that it has had, until it is closed (`access/src/metered.rs`). The token itself is dropped once it has been checked.

**Which test shows it.** `what_open_requests_keep_counts_against_their_token` in `harbourline/tests/api/unread.rs` failed without the fix.

**What it cost.** A caller whose open exchanges have had 128 MiB of largest calls between them has the one that grows next ended, and must open it again.
