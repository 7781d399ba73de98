# 2455: an exchange outlived its token

**Who found it.** An independent, model-run test of the clients.

**How it showed.** A call with `wait` kept a stream open after its token had expired. A cancellation on it was never read, and the offer settled.

**The cause.** At the expiry the node stopped reading, but ended the stream only once every call had its answer.

**The fix.** It ends the calls and the stream at the expiry. Each call in progress first gets `UNAVAILABLE`, since the stream's `UNAUTHENTICATED` would say that it had changed nothing.

**Which test shows it.** `a_call_that_waits_does_not_keep_a_stream_open_beyond_its_token` in `harbourline/tests/api/exchange.rs`.

**What it cost.** A call that is in progress at the expiry must be made again with a new token.
