#!/usr/bin/env python3
"""U3, and docs/integrate/offers.md: an offer stands until it is cancelled. `govern upgrade` cancels one that nobody cancelled.

Trigger: twins have drifted under format 5, as in bug 2607. The party, which uses only the first, cancels one of 200 offers and
lowers another's priority. After the upgrade that twin shows a second offer as CANCELLED, and the priority as normal. No alarm says so.
Cause: at the other twin, each change had hit the offer that had its number there. `merged` in
participant/src/core/offer/restatements.rs takes that for the party's word, and takes the higher priority. `has_ended_alike` then
rules out a dispute. Needs a build of format 5 in $FORMAT_5_HARBOURLINE. CONTROL=1 makes the changes after the repair.
"""
import harness
from bulk import many
from harness import *


def offer(party, reference, quantity, settle_by=FAR, **more):
    direction, other = ("DIRECTION_DELIVER", "bank-a") if party == "bank-b" else ("DIRECTION_RECEIVE", "bank-b")
    terms = {"instrument": "XS1", "quantity": quantity, "currency": "EUR", "cash_amount": 9000, "settle_by": settle_by}
    return dict(terms, party=party, reference=reference, direction=direction, counterparty=other, **more)


def start_format_5():
    harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    c.up()
    return c


def make_twins_drift(c):
    """As in bug 2607."""
    now = lambda: int(c.call("bank-b", "offset")["now"])
    close = now() + 45 * 10**6
    many(c, "bank-b", "make-offer", [offer("bank-b", f"monday-{number}", 1000 + number, close) for number in range(16384)])
    c.kill("bank-a-1", number=signal.SIGTERM)
    c.up("bank-a-1")
    assert now() < close, "the machine is too slow"
    assert until(lambda: now() > close + 4 * 10**6, 60)
    many(c, "bank-b", "make-offer", [offer("bank-b", f"tuesday-{number}", 1000 + number) for number in range(600)])


def upgrade(c):
    harness.BINARY = BINARY
    c.kill(*c.nodes, number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")


def scenario():
    c = start_format_5()
    make_twins_drift(c)
    references = [f"x-{number}" for number in range(200)]
    many(c, "bank-a", "make-offer", [offer("bank-a", it, 100) for it in references], links=1)
    if os.environ.get("CONTROL"):
        upgrade(c)
        time.sleep(10)

    def changed():
        shown = many(c, "bank-a", "offer", [{"party": "bank-a", "reference": it} for it in references], links=8)
        return [(it["reference"], it["state"], it["priority"]) for it in shown if it["state"] != "STATE_UNMATCHED" or it["priority"] != "PRIORITY_NORMAL"]

    c.call("bank-a", "cancel-offer", party="bank-a", reference="x-100")
    c.call("bank-a", "amend-offer", party="bank-a", reference="x-101", priority="PRIORITY_LOW")
    before = changed()
    assert len(before) == 2, before
    upgrade(c)
    time.sleep(10)
    alarms = [it for node in ("bank-a", "bank-a-1") for it in c.health(node).get("alarms", ())]
    if changed() != before and "OFFERS_DIFFER" not in alarms:
        raise Broken(f"the party had made {before}, and after the upgrade it has {changed()}; alarms: {alarms}")
    return "the party's offers stand as it left them, or an alarm says otherwise"


run(scenario)
