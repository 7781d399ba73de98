#!/usr/bin/env python3
"""docs/integrate/dates.md: "On the command line and in Python, a date such as `2031-03-14` stands for that business day's opening as a settlement
date, and for its close as a deadline. ... A time such as `2031-03-14T09:30:00Z` works too."

This is that page's first example in Python. `instruct(..., settle_from=date(...), settle_by=date(...))` raises "TypeError: Object of type date is
not JSON serializable", and so does `coordinate`, and so does a `datetime`. `make_offer` and `amend_instruction` take both.

The cause: `instruct` and `coordinate` hand `settle_by` to `_hand_in` (clients/python/harbourline/client.py), which never calls `span_of`.

CONTROL=1 gives the deadlines as offsets."""
from harness import *

CONTROL, SECOND = os.environ.get("CONTROL") == "1", 10**6


def cluster():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    return c


def scenario():
    sys.path.insert(0, "clients/python")
    from datetime import UTC, date, datetime

    from harbourline import Client, Leg

    c = cluster()
    bank = Client.from_profile(c.dir + "/clients/bank-a.toml")
    close = datetime(2031, 3, 22, tzinfo=UTC)
    offset = int(close.timestamp()) * SECOND
    for id, deadline in ("t7", date(2031, 3, 21)), ("t8", close):
        deadline = offset if CONTROL else deadline
        try:
            bank.instruct("bank-a", id, [Leg("bank-a", "bank-b", "EUR", 50)], settle_from=date(2031, 3, 14), settle_by=deadline)
            bank.coordinate(id, ["bank-a", "bank-b"], settle_by=deadline)
        except TypeError as error:
            raise Broken(f"settle_by={deadline!r} raises {error!r}")
        if bank.instruction("bank-a", id).settle_by != offset:
            raise Broken(f"settle_by={deadline!r} was taken for another time")
    return "the deadlines were taken"


run(scenario)
