# Bug 600: sizes tell parties apart

**This bug is open. No fix was tried.**

**How it showed.** The outside check took TLS off the members' links, and compared the envelopes of trades that should look alike. A receiver whose name was 17 letters longer made each view
17 bytes longer, and an id did the same. [SECURITY.md](../SECURITY.md#what-traffic-patterns-still-reveal) says that a length gives away legs, memos and amounts, and the protocol says that the sequencer never sees
parties or instruments. But in trades of a known shape it can tell apart the parties of one node, and the instruments of one issuer, if their names differ in length. So can the object store, from the archive.

**What causes it.** A view holds each leg and the header with their names spelt out, and is not padded. A fix changes the format of views, to names of a fixed width or to padding.

**Which test shows it.** `checks/breaches/600-sizes-tell-parties-apart.py` is expected to fail. It holds with `CONTROL=1`, which makes the names equally long.
