#!/usr/bin/env python3
"""docs/integrate/statements.md: "A deadline at a day's close belongs to that day, whether it is the party's own or another side's".
If the word comes late, "the trade stays `UNSETTLED` on that day, and its expiry is no fail of a later one".

A trade of three sides ends at the close, by bank-a's deadline. The sequencers are restarted over the close, which takes 8 s. Every member's node
stays up. bank-a and bank-b list the trade as EXPIRED on that day. bank-c, which has no leg with bank-a, listed it as UNSETTLED, and as EXPIRED on
the next day.

Cause: a node threw away the deadline in a word of expiry that came after `last_word_of_expiry`. CONTROL=1 leaves the sequencers running."""
import json
import os
import time
from pathlib import Path

from harness import Broken, Cluster, leg, run

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
SECOND = 10**6


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    now = int(time.time() * SECOND)
    close, last = now + 10 * SECOND, now + 3600 * SECOND
    dates = [time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * n)) for n in (0, 1)]
    hours = (now, close), (close + SECOND, last)
    days = [{"date": date, "opens_at": a, "cash_cut_off": z, "closes_at": z} for date, (a, z) in zip(dates, hours)]
    Path(c.root, "calendar.json").write_text(json.dumps({"days": days}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")
    first, second = leg("bank-a", "bank-b", 100), leg("bank-b", "bank-c", 50)
    sides = {"bank-a": [first], "bank-b": [first, second], "bank-c": [second]}
    trade = {"coordinator": "central-bank", "trade_id": "t1"}
    for side, legs in sides.items():
        deadline = close if side == "bank-a" else last
        assert "error" not in c.call(side, "instruct", party=side, legs=legs, settle_from=now, settle_by=deadline, **trade)
    assert "error" not in c.call("central-bank", "coordinate", sides=list(sides), settle_by=last, **trade)
    time.sleep(close / SECOND - 1 - time.time())
    if not os.environ.get("CONTROL"):
        c.kill(*SEQUENCERS)
        time.sleep(8)
        c.up(*SEQUENCERS)
    time.sleep(8)

    def fails(party, date):
        return sorted({it["reason"] for it in json.loads(c.cli("statement", date, "--json", "--as", party))["fails"]})

    listed = {side: [fails(side, date) for date in dates] for side in sides}
    third = "EXPIRED" if os.environ.get("CONTROL") else "UNSETTLED"
    if listed != {side: [[third if side == "bank-c" else "EXPIRED"], []] for side in sides}:
        raise Broken(f"the fails of the two days are {listed}")
    return "every side lists the fail on the day of the close alone"


run(scenario)
