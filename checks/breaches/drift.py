"""Twins that have drifted under the release of format 5, as script 2607 explains."""

import signal

from bulk import many
from harness import FAR, Cluster, until
from releases import release


def offer(party, reference, quantity, settle_by=FAR):
    direction, other = ("DIRECTION_DELIVER", "bank-a") if party == "bank-b" else ("DIRECTION_RECEIVE", "bank-b")
    terms = {"instrument": "XS1", "quantity": quantity, "currency": "EUR", "cash_amount": 9000, "settle_by": settle_by}
    return dict(terms, party=party, reference=reference, direction=direction, counterparty=other)


def drifted_twins():
    """Every node runs this build, format 5 is in force, and bank-a's replicas give its next offer different numbers."""
    with release(5):
        c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
        c.up()
        c.fund("bank-a", 9000)
        c.fund("bank-b", 100, "XS1", "registrar")
        close = c.now("bank-b") + 45 * 10**6
        many(c, "bank-b", "make-offer", [offer("bank-b", f"monday-{number}", 1000 + number, close) for number in range(16384)])
        c.kill("bank-a-1", number=signal.SIGTERM)
        c.up("bank-a-1")
        assert c.now("bank-b") < close, "the machine is too slow"
        assert until(lambda: c.now("bank-b") > close + 4 * 10**6, 60)
        many(c, "bank-b", "make-offer", [offer("bank-b", f"tuesday-{number}", 1000 + number) for number in range(600)])
    for node in c.nodes:
        c.kill(node, number=signal.SIGTERM)
        c.up(node)
    return c


def at_both(c, reference):
    return [c.call("bank-a", "offer", it, party="bank-a", reference=reference, min_offset=c.now("bank-a")) for it in (0, 1)]


def states(c, reference):
    return [it["state"] for it in at_both(c, reference)]
