# 12112: unread answers over HTTP/1.1 did not count against a token's quota

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** 500 connections of one token, which read nothing, made the node hold 640 MiB against an `unsent_bytes` of 64 MiB. None was refused.

**The cause.** An answer counts until the connection drops it. If a socket has no vectored writes, hyper copies each answer into a buffer of its own and drops it at once.
`Coalesced`, which wraps the API's sockets, had none.

**The fix.** Over HTTP/1.1 it passes vectored writes on, so hyper keeps the answer itself until it has been written.

**Which tests show it.** `over_http_1_the_server_need_not_copy_what_it_writes` in `shell/src/coalesced.rs`, and the script 12112, which alone shows the bound.

**What it cost.** Nothing that is known. It saves a copy, which was not measured.
