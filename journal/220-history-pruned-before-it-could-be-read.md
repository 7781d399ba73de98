# Bug 220: a node pruned history that no client had had a chance to read

**How it showed.** In the benchmark of [bug 203](203-not-sent-was-said-after-a-send.md), a node with 10 s of history was away for 18 s. Its party's client came back as soon as the node did, and its stream ended with `HISTORY_PRUNED`.
The checker then rightly found that the party had never been shown some of its trades.

**What caused it.** A sweep counted back from how far the node had read. So a node that caught up pruned its parties' updates before it had served anything. It also pruned from under a stream that was connected and reading, but behind.

**How it was fixed.** A sweep now counts back from the slowest stream that is making progress, and after a start from where the node had stopped (`participant/src/node/cursors.rs`). Such a mark lasts for eight sweeps in which the node is serving, so neither a pause nor a long replay uses it up.
A twin knows nothing of the other's streams. So when a stream that has been served meets `HISTORY_PRUNED`, and the node has twins, the Rust library tries them in turn for 30 s.

**Which tests show it.** `a_node_that_was_away_keeps_what_its_clients_have_had_no_chance_to_read` in `harbourline/tests/recovery/history.rs`, and the tests in `cursors.rs`.

**What it cost.** A node may keep up to an hour more history, and any token that may follow a party can make it do so. A stream at a node with twins can take 30 s to end with `HISTORY_PRUNED`.
