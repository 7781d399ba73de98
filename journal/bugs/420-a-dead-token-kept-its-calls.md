# 420: a token that held no longer kept its calls open

**How it showed.** A second reader of [token revocation](417-stolen-tls-keys.md#no-token-could-be-revoked-alone) found three ways round it. A thief kept a revoked token's exchange open by showing a token of its own on the same connection.
An exchange outlived the withdrawal of its identity provider's key. And the unread answers of an expired token stayed for ever. None could read or act, but tokens that allow the same share one quota, so the rightful successor was refused.

**What caused it.** A connection was closed only if the last token that it had shown was revoked.

**How it was fixed.** A connection knows each token under which it still has a call or an answer (`access/src/connection.rs`). Twice a second the node closes those for which that token is revoked or its key withdrawn.
An honest call may wait beyond its token's expiry, so an expired token's are closed only while more than half of one of its caller's budgets of memory is taken.

**Which tests show it.** `no_other_token_on_its_connection_keeps_a_revoked_tokens_calls_open`, `an_exchange_ends_when_its_key_is_withdrawn` and
`the_unread_answers_of_an_expired_token_do_not_shut_its_successor_out`, in `harbourline/tests/api`, each failed without the fix.

**What it cost.** One pass over the connections twice a second. Others' calls on a shared connection end with it. A connection that began with a call without a token is closed once when its first token goes in one of those ways.

**A second reader** got round it with [answers that have no body](429-unread-headers-outlived-their-token.md).
