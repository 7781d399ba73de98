# 3032: a feed skipped history that the other twin had

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** After an outage of its database, a feed recorded a gap, although the other twin in its profile kept a longer history.

**The cause.** A stream asked the twin after `HISTORY_PRUNED` only once it had moved, and the feed begins a new one after each interruption.

**The fix.** The Rust client asks every twin before any stream gives up, and names the longest history.

**What that left.** A new stream did not wait for a twin that was down, so the feed still recorded a gap. [It now has every replica's word first](../the-ledger-keeps-what-the-gateway-needs.md#what-earlier-releases-left),
as `a_feed_records_no_gap_while_the_twin_that_has_the_history_is_down` shows.

**Which test shows it.** `history_that_one_twin_has_pruned_is_fetched_from_the_other`.

**What it cost.** A call to each twin.
