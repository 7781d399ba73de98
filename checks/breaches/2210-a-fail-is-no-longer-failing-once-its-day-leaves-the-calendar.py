#!/usr/bin/env python3
"""dates.md: "A fail rolls over. An instruction that misses a cut-off stays open until its settle_by ... Its status then has `failing`."
ledger.proto, `failing`: "It is still open after the first cut-off of its settlement date."

A matched offer misses the cut-off of its date, and shows `failing`. On the next business day governance renews the calendar, and lists the
days from that one on. The offer is as open as before, but both sides are now told that it is not failing. No fault.

Cause: `Calendar::is_failing` (crates/ledger/src/calendar.rs) looks for the first cut-off after the date in the present list only. For a date
before that list it finds the first listed day's, which has not come. `set-calendar` replaces the whole list, and nothing asks for past days.

CONTROL=1 keeps the past day in the new list."""
import datetime

from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    start, first = time.time(), datetime.datetime.now(datetime.UTC).date()
    at = lambda seconds: int((start + seconds) * 10**6)
    days = [{"date": str(first + datetime.timedelta(n)), "opens_at": at(opens), "cash_cut_off": at(closes), "closes_at": at(closes)}
            for n, (opens, closes) in enumerate([(0, 5), (6, 80000), (86400, 160000)])]

    def set_calendar(days):
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": days}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json", check=False)

    set_calendar(days[:2])
    terms = {"reference": "r", "instrument": "XS1", "quantity": 100, "settle_from": at(0), "settle_by": FAR}
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms)
    c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms)
    shown = lambda: {(it["state"], it["failing"]) for it in (c.call(party, "offer", party=party, reference="r") for party in ("bank-a", "bank-b"))}
    assert until(lambda: shown() == {("STATE_PENDING", True)}, 20), shown()
    time.sleep(2)
    set_calendar(days if CONTROL else days[1:])
    time.sleep(2)
    if shown() != {("STATE_PENDING", True)}:
        raise Broken(f"the offer has missed the cut-off of its date, and is now shown as (state, failing) = {shown()}")
    return "the offer is still shown as failing"


run(scenario)
