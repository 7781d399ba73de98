#!/usr/bin/env python3
"""D3: "Offers that match and are funded settle." docs/integrate/offers.md: two offers match if they give the same date.

A later opening has been announced. The two offers are made for its date, before the governors' change is in the log. They once carried the old
opening and the new one, and never matched.

With CONTROL=1 the buyer makes the same offer just after the change."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.fund("bank-b", 10, "XS1", "registrar")
    now = int(time.time())
    today = time.strftime("%Y-%m-%d", time.gmtime(now))
    old, new = (now + 12) * 10**6, (now + 15) * 10**6

    def opens_at(offset):
        day = {"date": today, "opens_at": offset, "cash_cut_off": (now + 3000) * 10**6, "closes_at": (now + 3600) * 10**6}
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [day]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")

    def offer(party, direction, other):
        answer = c.call(party, "make-offer", party=party, reference="R", direction=direction, counterparty=other, instrument="XS1", quantity=10,
                        currency="EUR", cash_amount=1000, settle_date=today, settle_by=FAR)
        assert "error" not in answer, answer
        time.sleep(1.5)

    opens_at(old)
    offer("bank-b", "DIRECTION_DELIVER", "bank-a")
    steps = [lambda: offer("bank-a", "DIRECTION_RECEIVE", "bank-b"), lambda: opens_at(new)]
    for step in reversed(steps) if os.environ.get("CONTROL") == "1" else steps:
        step()
    shown = lambda party: c.call(party, "offer", party=party, reference="R")
    if not until(lambda: "SETTLED" in shown("bank-a")["state"], now + 30 - time.time()):
        seen = {party: (shown(party)["state"], shown(party).get("near_misses")) for party in ("bank-a", "bank-b")}
        raise Broken(f"15 s after the day has opened, the two funded offers and their near misses are {seen}")
    return "they matched and settled"


run(scenario)
