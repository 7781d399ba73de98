#!/usr/bin/env python3
"""While the issuer's node is down, a counterparty is never told that the coordinator has instructed, and is told to wait for it.

Promise (docs/integrate/instructions.md): "If an instruction is still open after 0.5 s [...] its node tells each counterparty the
legs between those two [...] During a burst that can take 20 s longer." A matched instruction is "pending", and its `waiting_for`
"names the obstacle". docs/concepts/protocol.md, A silent node: "Instructions and mandates are still sequenced."

What happens: the central bank's node is down. a and b instruct the same payment, and b coordinates. b shows it as pending. a shows
it as UNMATCHED, "waiting for b to instruct", with no allegement, for as long as the outage lasts.

Cause: `assess` in crates/participant/src/matching.rs gives a case one next follow-up, and `Assemble` comes before `Allege`.
`Look::act` in scheduler/look.rs parks the case for the silent member, and sends the allegement first only for an offer that has a
match to bind. A lifted hold and an earlier deadline go untold in the same way.

CONTROL=1 has b coordinate two seconds after its instruction.
"""
from harness import *


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    cluster.up()
    cluster.fund("a", 1000)
    cluster.kill("central-bank")
    time.sleep(3)
    key = {"coordinator": "b", "trade_id": "t"}
    status = lambda party: cluster.call(party, "instruction", party=party, **key)
    for party in "ab":
        assert outcome(cluster.call(party, "instruct", party=party, legs=[leg("a", "b", 700)], settle_by=FAR, **key)) == "PENDING"
    time.sleep(2 if os.environ.get("CONTROL") else 0)
    assert outcome(cluster.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)) == "PENDING"
    if not until(lambda: status("a")["state"] == "STATE_PENDING", 30):
        shown = status("a")
        raise Broken("after 30 s b shows {}, and a shows {}, waiting for {}".format(status("b")["state"], shown["state"], [it["text"] for it in shown["waiting_for"]]))
    return "a was told of b's instruction"


run(scenario)
