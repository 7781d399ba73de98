#!/usr/bin/env python3
"""Promise C30. As 10901, with no load: one second into the cut, when bank-a's first replica already reports that it is not ready, `offers amend --hold` is given for a
delivery that falls due 2.5 s later. The replica takes the call and keeps it for 3 s, so the delivery settles and the hold is TOO_LATE. The twin would have taken it at once.
With CONTROL=1 the site is lost outright. The cause is that of 10901."""
import time

from cuts_sites import CONTROL, Sites
from harness import Broken, run


def scenario():
    c = Sites({"registrar": [1, 2], "bank-a": [3, 1], "bank-b": [2, 1]})
    c.up(), c.lead_from(1, 2), c.fund("bank-a", 100, "XS1", "registrar")
    due = int(time.time()) + 6
    terms = {"instrument": "XS1", "quantity": 7, "settle_from": due * 10**6, "settle_by": (due + 3600) * 10**6}
    for party, direction, other in ("bank-a", "DIRECTION_DELIVER", "bank-b"), ("bank-b", "DIRECTION_RECEIVE", "bank-a"):
        assert "error" not in c.call(party, "make-offer", party=party, reference="S", direction=direction, counterparty=other, **terms)
    time.sleep(due - 3.5 - time.time()), (c.net.lose if CONTROL else c.net.cut)(3)
    time.sleep(due - 2.5 - time.time())
    said, took = c.cli("offers", "amend", "S", "--hold", "--as", "bank-a", check=False), time.time() - (due - 2.5)
    time.sleep(max(0, due + 2 - time.time()))
    if c.balance("bank-b", "XS1"):
        raise Broken("a hold that was given 2.5 s in time took {:.1f} s with a healthy twin, and the delivery has settled: {}".format(took, " ".join(said.split())[:60]))
    return f"the hold took {took:.1f} s"


run(scenario)
