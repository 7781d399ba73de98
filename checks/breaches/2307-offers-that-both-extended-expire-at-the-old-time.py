#!/usr/bin/env python3
"""Matched offers expire at a deadline that was extended in time, and the funded trade is lost.

Promise (docs/integrate/dates.md, Amending): `settle_by` is "The party's own new deadline. To extend a trade, every side and the
coordinator extend theirs before the old one passes". offers.md: "Of two matched offers, the earlier time counts."

What happens: the registrar's node is down. a offers bonds with a day's time. b makes the matching offer with 15 s, and at once
extends it to a day, which is confirmed. After the 15 s, a's offer is EXPIRED all the same, although both show a `settle_by` of
tomorrow. It does not settle when the registrar is back. An extension that crosses the match in any other way does the same.

Cause: `offer_change` in crates/participant/src/snapshot/submissions/offers.rs takes the allegement along only if the snapshot shows
the offer bound and owing no advice. The binding allegement, with the old time, is then already on its way. The core notes that it
owes another, but `assess` (matching.rs) puts `Assemble` before `Allege`, and `Look::act` (scheduler/look.rs) parks the case for the
silent issuer. So a's node ends its offer when the old allegement runs out.

CONTROL=1 extends a second later.
"""
from harness import *

PAIRS = range(1, 9)


def scenario():
    cluster = Cluster({"registrar": 1, "a": 1, "b": 1}, sequencers=4)
    cluster.up()
    cluster.fund("a", 1000, "XS1", "registrar")
    cluster.kill("registrar")
    time.sleep(3)
    soon, link = int(cluster.call("b", "offset")["now"]) + 15 * 10**6, cluster.connect("b")

    def as_b(path, **body):
        cluster.send(link, "b", path, dict(body, party="b"))
        answer = json.load(link.getresponse())
        assert "error" not in answer and int(answer["offset"]) < soon - 2 * 10**6, answer
        return answer

    for n in PAIRS:
        terms = {"reference": f"R{n}", "instrument": "XS1", "quantity": n}
        assert "error" not in cluster.call("a", "make-offer", party="a", counterparty="b", direction="DIRECTION_DELIVER", settle_by=FAR, **terms)
        made = as_b("make-offer", counterparty="a", direction="DIRECTION_RECEIVE", settle_by=soon, **terms)
        time.sleep(1 if os.environ.get("CONTROL") else 0)
        as_b("amend-offer", reference=f"R{n}", settle_by=FAR, as_of=made["offset"])
    assert until(lambda: int(cluster.call("a", "offset")["offset"]) > soon + 10**6, 30)
    cluster.up("registrar")
    states = lambda party: [cluster.call(party, "offer", party=party, reference=f"R{n}")["state"] for n in PAIRS]
    if not until(lambda: set(states("a")) == {"STATE_SETTLED"}, 15):
        counts = [states(party).count("STATE_EXPIRED") for party in "ab"]
        raise Broken("of 8 funded pairs whose times are both tomorrow, %d of a's offers and %d of b's have expired" % tuple(counts))  # noqa: UP031
    return "all the extended offers settled"


run(scenario)
