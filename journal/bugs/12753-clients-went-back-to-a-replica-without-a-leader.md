# 12753: clients went back to a replica that could not reach the leader

**Who found it.** An independent, model-run test of the fixes for a cut-off replica and for the libraries.

**How it showed.** A replica lost its way to the leader alone, and read on from a follower. It refused every change, yet clients kept returning to it. Nearly half of the payments took 0.3 to 1.7 s, where 0.1 s is usual.

**The cause.** Probes go by `lag_ms`, which grew only if the node read nothing.

**The fix.** A node that has lost touch, which takes 2 s, reports a lag of at least those 2 s. No library changes. It does not do so while merely in doubt, so a short election moves nobody.

**Which test shows it.** The script 12753. It had checked by that very `lag_ms` that the replica reads on, and now checks the two parts of the old figure, with the same bounds. There is no Rust test.

**What it cost.** Clients can still return in the first 2 s. The console shows such a replica as behind, although its reads are current.
