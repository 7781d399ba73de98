#!/usr/bin/env python3
"""dates.md, Priorities: "When a party cannot pay for all of its instructions that are due, its funds go to those of high priority, then to
the normal ones, then to those with no priority, and last to the low ones." netting.md changes the order only "within each priority".

bank-a has no cash, and is in a gridlock of trades with `netting`. It owes 100 EUR with normal priority and netting, and, since later, 100 EUR
with low priority and no netting. It gets 100 EUR. Its node keeps them from the normal payment, to save them for a batch, and pays them to the
low one in the same moment. No fault.

Cause: in `List::next` (crates/participant/src/scheduler/waitlists.rs), `NettingOrder::first` yields nothing while the account is saving, so
the next in the usual order gets the turn, whatever its priority.

CONTROL=1 leaves out the incoming trade that makes it a gridlock, so the node does not save."""
from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, settings='netting_agent = "central-bank"', sequencers=4)
    c.up()
    state = lambda id: c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id=id)["state"]

    def pay(id, sender, receiver, amount, priority, netting):
        terms = {"coordinator": "bank-a", "trade_id": id, "settle_by": FAR, "netting": netting}
        for party in sender, receiver:
            c.call(party, "instruct", party=party, legs=[leg(sender, receiver, amount)], priority=priority, **terms)
        c.call("bank-a", "coordinate", sides=[sender, receiver], **terms)
        assert until(lambda: state(id) == "STATE_PENDING", 10)

    pay("normal", "bank-a", "bank-b", 100, "PRIORITY_NORMAL", True)
    pay("large", "bank-a", "bank-b", 1000, "PRIORITY_NORMAL", True)
    if not CONTROL:
        pay("incoming", "bank-c", "bank-a", 50, "PRIORITY_NORMAL", True)
    pay("low", "bank-a", "bank-b", 100, "PRIORITY_LOW", False)
    time.sleep(2)
    c.fund("bank-a", 100)
    assert until(lambda: "STATE_SETTLED" in (state("normal"), state("low")), 60)
    if state("low") == "STATE_SETTLED":
        raise Broken("the low payment has settled, and the older one of normal priority, which the cash covered, is " + state("normal"))
    return "the cash went to the payment of normal priority"


run(scenario)
