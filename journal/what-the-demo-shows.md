# The demo reads disks, not APIs

The demo (`d26a389`) claims to show what each node really holds of a trade. The easy way is to ask each party's API, but
that shows only what a node is willing to say: one that stored every leg and filtered its answers would look the same. And
the mediator and the sequencer have no API to ask. So the trade goes in through the public API, and the evidence comes
from behind it:

- a participant's legs come from its store, opened read-only while the node runs;
- the sequencer's row is the request as it lies in the log on disk;
- the mediator keeps no disk, so the demo takes its envelope from that log and opens it with the mediator's own key;
- both memos are searched for in every file of every node, and in every row of every store, since a store compresses.

Two things could make an empty row a lie. A node may only be behind, so the demo first waits until all ten have read
past the commit. And the search may be blind, so the test demands that it does find each memo at its three stakeholders.

Our first table gave the sequencer "5 envelopes", which flattered it: it also knows exactly which five members got them.
The table now names them. For the same reason the nodes are called `p001` to `p005` and not after their parties, so that
one can see that mediator and sequencer know nodes and not parties. Where a node hosts one party, that is little comfort.

The demo starts afresh in a folder that is also `init`'s default. A marker file could outlive the demo's cluster and
condemn a real one made in its place, so the mark is `disposable = true` inside `cluster.toml`. Even then it deletes only
what `init` made, and never while one of those nodes runs.
