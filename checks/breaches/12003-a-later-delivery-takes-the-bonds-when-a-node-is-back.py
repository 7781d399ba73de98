#!/usr/bin/env python3
"""I47; docs/integrate/dates.md: "Within a rank, the one that has been due for longest goes first", and "Even an attempt is POSTPONED for as long, if it would leave an
earlier instruction of its rank short".

Trigger: an account has two matched sales of normal priority, and no bonds. The central bank's node, which both need for their cash, is down when bonds come for one.
It coordinates the later sale. When it is back, that one has its attempt first, since members hear of a return some milliseconds apart. It is approved, and
the earlier sale, whose sides had all released it long before, is left short. The script has ten accounts, and up to twelve outages.

Cause: the earlier sale is released in the outage, and its chance ends 250 ms later, though only the silent node stops it. The later one's turn is put off until that node's
return (`rejoin`, crates/participant/src/scheduler.rs), so its release is new. `Bid::new` (core/instruction/contenders.rs) has a new release give way only to contenders
whose chance is not over, and a member's return renews nobody's chance.

CONTROL=1 has the same outages, and has a buyer coordinate the later sale too."""
import time

from desk import CONTROL, must
from harness import FAR, Broken, Cluster, leg, run, until


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 10**6)
    c.fund("bank-c", 10**6)
    c.grant("bank-a", "registrar", "XS1")
    for outage in range(1, 13):
        accounts, sales = [f"bank-a/{outage}-{it}" for it in range(10)], {}
        for account in accounts:
            must(c, "bank-a", "set-account", party="bank-a", account=account, state="STATE_OPEN")
        for buyer, coordinator in ("bank-b", "bank-b"), ("bank-c", "bank-c" if CONTROL else "central-bank"):
            for account in accounts:
                name = sales[account, buyer] = {"coordinator": coordinator, "trade_id": account.split("/")[1]}
                for party in "bank-a", buyer:
                    must(c, party, "instruct", party=party, legs=[leg(account, buyer, 10, "XS1"), leg(buyer, "bank-a", 7)], settle_by=FAR, priority="PRIORITY_NORMAL", **name)
                must(c, coordinator, "coordinate", sides=["bank-a", buyer], settle_by=FAR, **name)
        time.sleep(1)
        c.kill("central-bank")
        time.sleep(1)
        c.settle("registrar", f"issue-{outage}", *[leg("registrar", it, 10, "XS1", kind="KIND_ISSUE") for it in accounts])
        time.sleep(2)
        c.up("central-bank")
        assert until(lambda: sum(c.balance(it, "XS1") for it in ("bank-b", "bank-c")) == 100 * outage, 30)  # noqa: B023
        if late := [it for it in accounts if must(c, "bank-a", "instruction", party="bank-a", **sales[it, "bank-c"])["state"] == "STATE_SETTLED"]:
            first, second = (must(c, "bank-a", "instruction", party="bank-a", **sales[late[0], it])["attempts"] for it in ("bank-b", "bank-c"))
            gap = f"{(int(first[0]['requested_at']) - int(second[-1]['requested_at'])) / 1000:.0f} ms later" if first else "never"
            raise Broken(f"in outage {outage}, the later sale took the bonds of {len(late)} of 10 accounts. The earlier one's attempt came {gap}")
    return "the earlier sale had the bonds each time"


run(scenario)
