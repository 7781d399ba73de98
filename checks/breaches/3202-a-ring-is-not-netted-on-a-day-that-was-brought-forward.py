#!/usr/bin/env python3
"""I52, I57, I45: a ring settles once it is due, and a new calendar counts for what is already waiting.

Trigger: no fault. A ring of offers that allow netting is matched for a business day, and governance then has that day
open an hour sooner. The offers are due from the new opening, but are not netted before the old one, and may expire first.
Cause: `set_standing` in participant/src/netting/book.rs lets a candidate rest until `rank.window.from` when it is
inserted, and never looks at that again when the date moves.
CONTROL=1 lists the day with its final hours from the start.
"""
import json
import os
import time

from harness import FAR, Broken, Cluster, run, until


def scenario():
    c = Cluster({"registrar": 1, "a": 1, "b": 1}, 'netting_agent = "registrar"', sequencers=4)
    c.up()
    opening, hour = int((time.time() + 12) * 1e6), 3600 * 10**6

    def open_at(offset):
        day = {"date": today, "opens_at": offset, "cash_cut_off": opening + 2 * hour, "closes_at": opening + 2 * hour}
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [day]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")

    def sales():
        return [c.call(party, "offer", party=party, reference="DELIVER") for party in "ab"]

    today, first = time.strftime("%Y-%m-%d", time.gmtime()), opening if os.environ.get("CONTROL") else opening + hour
    open_at(first)
    terms = {"instrument": "XS1", "quantity": 100, "netting": True, "settle_date": today, "settle_by": FAR}
    for party, other in "ab", "ba":
        for way in "DELIVER", "RECEIVE":
            answer = c.call(party, "make-offer", party=party, reference=way, counterparty=other, direction="DIRECTION_" + way, **terms)
            assert "error" not in answer, answer
    assert until(lambda: all(it["state"] == "STATE_PENDING" for it in sales()), 10), sales()
    open_at(opening)
    time.sleep(max(1, opening / 1e6 - time.time()))
    assert all(int(it["settle_from"]) == opening for it in sales()), sales()
    if until(lambda: all(it["state"] == "STATE_SETTLED" for it in sales()), 40):
        return "the ring settled %.1f s after the opening" % (time.time() - opening / 1e6)
    raise Broken("40 s after the opening, the ring still waits for %s" % [it["waiting_for"] for it in sales()])


run(scenario)
