# 12104: a hold waited for another party's release with the same TxId

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** Two parties of one gateway each had a `TxId` 1001. One's release waited for the member's quota, the other's hold waited behind it, and that sale settled.

**The cause.** The queue keeps a line for each reference, and a hold could pass no release in its line.

**The fix.** A hold that has waited a second passes all but its own party's holds, releases and cancellations. The parties are looked up only then.

Keying the lines by party was the finder's remedy. A message may name its party in several ways, so every task would have needed a look-up before it was queued, and a hold would have waited for those of all before it.

**Which test shows it.** `a_hold_passes_another_partys_release_of_the_same_txid`.

**What it cost.** Such a hold still waits for a second or two. One behind its own party's release still waits for that.
