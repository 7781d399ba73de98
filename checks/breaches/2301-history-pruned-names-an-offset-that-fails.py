#!/usr/bin/env python3
"""HISTORY_PRUNED names an `earliest_offset` from which the same stream fails again with HISTORY_PRUNED.

Promise (docs/integrate/api.md, Old history): "A receipt, an exact read or a stream that needs more fails with `HISTORY_PRUNED`,
and the `earliest_offset` that works." ledger.proto: "the lowest offset for which the node can still answer the call."

What happens: the history is short here, and a week by default. A client that comes back too late asks again from the offset
that it was told. With `instructions`, and on the stream of all parties, that fails again: once for each kind of row and for each
party whose last pruned row is later. Nothing is pruned between the calls.

Cause: `updates_until` (crates/participant/src/snapshot/queries/history.rs) and `changes` (update_page.rs) each name the last row
that was pruned of their own kind and party, and `news_until` and `MergedStream::next_batch` hand on the first such problem.

CONTROL=1 follows the updates of one party alone.
"""
from harness import *


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1}, settings="history_seconds = 4\nbackup_interval_ms = 500", sequencers=4)
    cluster.up()
    cluster.fund("a", 100)
    key = {"party": "a", "coordinator": "a", "trade_id": "t"}
    cluster.call("a", "instruct", legs=[leg("a", "central-bank", 5)], settle_by=FAR, **key)
    last = int(cluster.call("a", "cancel-instruction", **key)["offset"])
    assert until(lambda: "error" in cluster.call("a", "balances", party="a", at={"exactly": last}), 90), "nothing was pruned"
    time.sleep(4)  # All that there is to prune has now gone.

    def follow(after):
        link = cluster.connect("a")
        cluster.send(link, "a", "updates/stream", {"party": "a", "after": after, "instructions": not os.environ.get("CONTROL")})
        return json.loads(link.getresponse().readline()).get("error")

    first = follow(0)
    assert first and first["code"] == "HISTORY_PRUNED", first
    if again := follow(first["earliest_offset"]):
        raise Broken("the stream named {} as the earliest offset, and from there fails with {}, naming {}".format(first["earliest_offset"], again["code"], again["earliest_offset"]))
    return "the stream works from the offset that it named"


run(scenario)
