# Bug 495: a second restart pruned history that no client had had a chance to read

**How it showed.** It was found by reading the fix of [bug 220](220-history-pruned-before-it-could-be-read.md). A node came back after more than its history, caught up, and was restarted before its client had read anything. The client's stream ended with `HISTORY_PRUNED`.

**What caused it.** The marks that hold history are kept in memory. A start held it from where the node had stopped, which the second time was after all that the client lacked.

**How it was fixed.** A start holds history for the whole hour that any mark may (`participant/src/node/reader.rs`).

**Which test shows it.** `a_node_that_was_away_keeps_what_its_clients_have_had_no_chance_to_read` in `harbourline/tests/recovery/history.rs` now restarts the node a second time. Nothing was taken out of it.

**What it cost.** For eight sweeps after every start, a node keeps an hour more history.

**A second reader** followed the mark through a reopened store, a restore and a node that is not serving, by reading, and found nothing.
