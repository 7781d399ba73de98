# 429: unread headers outlived their token

**How it showed.** A second reader of [bug 420](420-a-dead-token-kept-its-calls.md) found it by reading, and showed it in a test of the accounting, without a real flood. A thief has a stolen token's calls refused on a connection that it does not read,
and shows a token of its own last. Each refusal counts 4 KiB against the stolen token's caller, and a connection can hold thousands. Revoking the token freed none of them, so its successor got no large answer.

**What caused it.** A refusal has only headers. Those were counted against the caller, but did not say which token they were for.

**How it was fixed.** They do now. While more than half of a caller's budget is taken, a connection is closed if it holds more than four such headers of tokens that hold no longer. HTTP/2 keeps a few for as long as any connection, so fewer do not count.

**Which test shows it.** `unread_headers_do_not_keep_a_revoked_tokens_share_of_the_quota` in `access/src/connection.rs` failed without the fix.

**What it cost.** Two reference counts for each answer. A thief can still keep 16 KiB of the budget on each of its own connections, and up to half of it in all.

**A second reader** found that a thief with several tokens of its own could keep all of the budget, which is [bug 747](747-few-headers-on-many-connections.md).
