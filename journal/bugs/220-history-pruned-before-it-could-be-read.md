# Bug 220: a node pruned history that no client had had a chance to read

**How it showed.** In the benchmark of [bug 203](203-not-sent-was-said-after-a-send.md), a node with 10 s of history was away for 18 s. Its party's client came back as soon as the node did, and its stream ended with `HISTORY_PRUNED`.
The checker then rightly found that the party had never been shown some of its trades.

**What caused it.** A sweep counted back from how far the node had read. So a node that caught up pruned its parties' updates before it had served anything. It also pruned from under a stream that was connected and reading, but behind.

**How it was fixed.** A sweep now counts back from the slowest stream that is making progress, and after a start from where the node had stopped (`participant/src/node/cursors.rs`). Such a mark lasts for eight sweeps in which the node is serving, so neither a pause nor a long replay uses it up.
A twin knows nothing of the other's streams. So when a stream that has been served meets `HISTORY_PRUNED`, and the node has twins, the Rust library tries them in turn for 30 s.

**Which tests show it.** `a_node_that_was_away_keeps_what_its_clients_have_had_no_chance_to_read` in `harbourline/tests/recovery/history.rs`, and the tests in `cursors.rs`.

**What it cost.** A node may keep up to an hour more history, and any token that may follow a party can make it do so. A stream at a node with twins can take 30 s to end with `HISTORY_PRUNED`.

## The benchmark afterwards

    harbourline bench --participants 30 --contracts 1000000 --rate 12000 --seconds 100 --seed SEED --random-faults --replicas 2 --history 10

The driver had two faults of its own. It began to follow its parties only after the set-up, which can take longer than the history, and it could close at an offset that the first nodes had pruned while the last caught up. Both were mended, and the checker is unchanged.

These are all the runs of a release build of `a62cb1e`, one at a time, with the nodes' files in memory, on 32 cores that were shared with other work. Each offered about 1.2 million trades.

| seed | load average | committed | result |
| --- | --- | --- | --- |
| 90212 | 105 to 110 | 36,796 | every guarantee held |
| 90301 | 105 to 190 | 63,026 | every guarantee held |
| 90302 | 140 to 190 | 1,944 | every guarantee held |
| 90303 | 140 to 195 | 602 | every guarantee held |
| 527313105, which had failed | 90 to 160 | 10,329 | every guarantee held |

The machine was so busy that few trades committed: the run with seed 90303 got little more than one core. So these runs try the answers and the streams under overload and faults, and say little about pruning under heavy traffic.

**A second reading** found that a second restart lost the marks. That is [bug 495](495-a-second-restart-pruned-unread-history.md).
