# 2805: the gateway refused a large token

**Who found it.** An independent, model-run test that began from public bug reports.

**How it showed.** A token of 48 KB got an empty 431 over HTTP/2.

**The cause.** The server had its library's limit on headers.

**The fix.** It has the node's limit.

**Which test shows it.** `only_a_token_that_the_node_takes_for_the_party_reaches_its_messages`.

**What it cost.** Nothing.
