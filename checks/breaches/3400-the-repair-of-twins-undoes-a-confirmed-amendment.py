#!/usr/bin/env python3
"""U3: a release and an extension that were confirmed after `govern upgrade`, with both twins up, are undone in silence.

Trigger: twins have drifted under format 5, as in bug 2607. In the seconds after the upgrade, the party releases and extends its
held offers. Some that were answered so are on hold again at both twins, under the same revision and with their old deadline.
Cause: `on_restatement` in participant/src/core/offer/restatements.rs merges towards the stricter whatever the revisions are. A
restatement that was made before an amendment, and is sequenced after it, undoes that amendment.
Needs a build of format 5 in $FORMAT_5_HARBOURLINE. CONTROL=1 amends only once the repair is over.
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
    references = [f"held-{number}" for number in range(6000)]
    many(c, "bank-a", "make-offer", [offer("bank-a", it, 100, hold=True) for it in references])
    make_twins_drift(c)
    upgrade(c)
    if os.environ.get("CONTROL"):
        time.sleep(30)
    random.shuffle(references)
    names = [{"party": "bank-a", "reference": it} for it in references]
    answers = many(c, "bank-a", "amend-offer", [dict(it, hold="HOLD_OFF", settle_by=FAR + 10**9, if_revision=0) for it in names], links=50)
    time.sleep(10)
    shown = many(c, "bank-a", "offer", names)
    undone = [now for then, now in zip(answers, shown, strict=True) if now["hold"] and not then["hold"]]
    if undone:
        early = sum(int(it["settle_by"]) == FAR for it in undone)
        raise Broken(f"{len(undone)} offers that were answered as released and extended are on hold again, and {early} have the old deadline")
    return "every confirmed amendment stands"


run(scenario)
