# 3032: a feed skipped history that the other twin had

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** After an outage of its database, a feed recorded a gap, although the other twin in its profile kept a longer history.

**The cause.** A stream asked the twin after `HISTORY_PRUNED` only once it had moved, and the feed begins a new one after each interruption.

**The fix.** The Rust client asks every twin before any stream gives up, and names the longest history.

**What is left.** A new stream does not wait for a twin that is down.

**Which test shows it.** `history_that_one_twin_has_pruned_is_fetched_from_the_other`.

**What it cost.** A call to each twin.
