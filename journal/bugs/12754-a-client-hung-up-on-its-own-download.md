# 12754: a client hung up on its own download

**Who found it.** An independent, model-run test of the fixes for a cut-off replica and for the libraries.

**How it showed.** On lines of 2 Mbit/s with 0.6 s of queue, Python never got one page of 1,000 offers. It failed after 41 s and 9.8 MB, where format 7's library took 4 s.

**The cause.** The probes queued behind the download, so the replica seemed stuck, and the library broke the call. The repeat did the same at the twin. Java gave up a call by the same signs.

**The fix.** Neither leaves a call whose answer has had bytes in the last 0.5 s. In Java only bytes of the answer that is awaited count, so a stream still leaves a slow replica between its batches, as Python's does.
To hang up only on a replica that answers its probes, as Rust does, would bring back the wait of 10 s at a dead one, since these two have no pings.

**Which tests show it.** The two scripts 12754, one for each library.

**What it cost.** A large answer that trickles in is awaited, although the twin might be quicker. Python reads the clock once for each read of a socket. Neither was measured.

**What is left.** Bytes that are sent do not count, since a socket takes them even if its peer is dead. So a long upload on a narrow line may still be repeated. That was not tried.
