# 3030: an older feed ends when others net

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A feed of format 4 ended with `BAD_DATABASE` once other banks had netted a ring in its party's instrument.

**The cause.** Its table of trades has the offset and `requested_at` as its key, which the trades of a batch share.

**Why it stood.** That program cannot be changed, and the node could keep it going only by leaving out trades or by giving false offsets (argued). It stops before it writes anything wrong. The upgrade steps replace it before netting is used.

**Why no fix exists.** The old table holds one row for a party, an offset and a `requested_at`, and the ledger has two. Any stream that it can store therefore lacks a trade or has a false value.

**The fix.** It is a fault of a released program, which no node of format 7 can mend. The changelog says to replace that feed, and its script is deleted.
