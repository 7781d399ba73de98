# 12107: behind one address, the gateway and the feed lost events

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** With both replicas behind one proxy, and one 0.1 s behind, the gateway told of 76 to 88 of 100 events, and the feed had 56 to 58. Neither showed a gap.

**The cause.** The Rust library took one endpoint for one replica, and sent no minimum offset.

**The fix.** Such a client names the highest offset that it has seen in the header `harbourline-seen`, and every read at the node waits for that.
Always to send the minimum offset was the report's remedy. A minimum also asks whether that history has been abandoned. So every Rust program with one endpoint
would have had all its reads fail after `resume-log`, where they go on today.

**Which tests show it.** `behind_one_address_a_client_reads_nothing_older_than_it_has_seen` in `harbourline/tests/api/cut_off.rs`, and the script 12107.

**What it cost.** One header on each read, which was not measured.

**The second fix.** The answer to a repeated change could still come from the replica that lags, since it was compared with what the client had seen only if the profile had two endpoints. It now always is.
That asks nothing about abandoned history, so it needed no exception. The same test shows it.
