#!/usr/bin/env python3
"""dates.md, Priorities: "A high instruction collects the funds instead. No lower or later one takes what it needs while it is matched, due,
within its hours, and neither held nor suspended." governance.md: "every node takes [a change] at one offset".

bank-a holds 100 EUR. A matched purchase of high priority for 150 collects them, and one of low priority for 100 waits with KIND_FUNDS.
The bank also has 3,000 unmatched offers, whose deadlines lie between those two.
Governance suspends bank-a, which stops both, and restores it. After the restoration the low purchase is sequenced, and takes the 100.
When the missing 50 come, the high one cannot settle. No fault.

Cause: a restoration changes no instruction in the core (`on_amendment`, crates/participant/src/core/registry.rs, only asks for a rescan). The
high one's need is back in HIGH_NEEDS only once the rescan has reached it and its recount has gone through the log. The rescan goes by
deadline and makes attempts meanwhile, and the vote (`must_give_way`, core/instruction/controls.rs) goes by the stale sum.

CONTROL=1 leaves out the suspension."""
from concurrent.futures import ThreadPoolExecutor

from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    c.fund("bank-b", 2, "XS1", "registrar")
    show = lambda reference: c.call("bank-a", "offer", party="bank-a", reference=reference)
    state = lambda reference: show(reference)["state"]
    for reference, cash, settle_by in ("HIGH", 150, FAR), ("LOW", 100, FAR - 3600 * 10**6):
        terms = {"reference": reference, "instrument": "XS1", "quantity": 1, "currency": "EUR", "cash_amount": cash, "settle_by": settle_by}
        c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms)
        c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", priority="PRIORITY_" + reference, **terms)
        assert until(lambda: state(reference) == "STATE_PENDING", 10), show(reference)  # noqa: B023

    def others(first):
        link = c.connect("bank-a")
        for n in range(first, 3000, 20):
            c.send(link, "bank-a", "make-offer", {"party": "bank-a", "reference": f"other-{n}", "direction": "DIRECTION_DELIVER", "counterparty": "registrar",
                                                      "instrument": "XS1", "quantity": 1000 + n, "settle_by": FAR - 10**6})
            link.getresponse().read()

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(others, range(20)))
    time.sleep(2)
    assert [it["kind"] for it in show("LOW")["waiting_for"]] == ["KIND_FUNDS"], show("LOW")
    if not CONTROL:
        c.cli("govern", "suspend", "--party", "bank-a")
        time.sleep(2)
        assert state("LOW") == "STATE_PENDING", show("LOW")
        c.cli("govern", "restore", "--party", "bank-a")
    until(lambda: state("LOW") == "STATE_SETTLED", 4)
    c.settle("central-bank", "rest", leg("central-bank", "bank-a", 50, kind="KIND_ISSUE"))
    if not until(lambda: state("HIGH") == "STATE_SETTLED", 6):
        raise Broken("the high purchase is {}, the low one is {}, and {} EUR are left".format(state("HIGH"), state("LOW"), int(c.balance("bank-a"))))
    return "the high purchase kept what it had collected"


run(scenario)
