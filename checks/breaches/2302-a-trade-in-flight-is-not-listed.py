#!/usr/bin/env python3
"""After governance shortens the timeout, ListTradesInFlight leaves out a trade that is in flight, holds funds, and then commits.

Promise (ledger.proto): ListTradesInFlight gives "A party's trades that are sequenced and undecided."
docs/operate/governance.md: after `set-timeout`, "trades in flight keep their deadlines".

What happens: under a timeout of 30 s, a's payment waits for b's node, which is paused. Governance sets the timeout back to 2 s.
GetTrade still shows the payment in flight, and the listing, which the console shows, is empty at the same time.

Cause: `trades_in_flight` in crates/participant/src/snapshot/queries/history.rs scans back only by the present timeout.
`oldest_possible` in core/trade/pending_requests.rs has the right bound.

CONTROL=1 leaves the timeout as it is.
"""
from harness import *


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1, "b": 1}, settings="decision_timeout_ms = 30000", sequencers=4)
    cluster.up()
    cluster.fund("a", 100)
    cluster.grant("b", "a", "EUR")
    link = cluster.connect("a")
    cluster.send_signal(signal.SIGSTOP, "b")
    cluster.send(link, "a", "submit", {"submitter": "a", "trade_id": "t", "legs": [leg("a", "b", 100)]})
    is_in_flight = lambda: "in_flight" in cluster.call("a", "trade", party="a", trade_id="t")
    listed = lambda: [it["trade_id"] for it in cluster.call("a", "trades-in-flight", party="a")["trades"]]
    assert until(is_in_flight, 5) and listed() == ["t"]
    if not os.environ.get("CONTROL"):
        cluster.cli("govern", "set-timeout", "2s")
    time.sleep(3)
    shown = listed()
    assert is_in_flight(), "the trade was decided too soon"
    cluster.send_signal(signal.SIGCONT, "b")
    until(lambda: not is_in_flight(), 30)
    if shown != ["t"]:
        raise Broken("ListTradesInFlight showed {} while GetTrade showed t in flight. It then was {}".format(shown, cluster.shows("a", "a", "t")))
    return "the trade was listed for as long as it was in flight"


run(scenario)
