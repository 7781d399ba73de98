#!/usr/bin/env python3
"""A repeat with an earlier deadline is taken, and the payment is made after that deadline.

Promise (I30; docs/integrate/instructions.md, One id, one outcome): a repeat with another `settle_by` gets `ID_CONFLICT` with the
time that stands.

Trigger: governance has extended today. Afterwards a instructs until the new close, and again with the usual close as its deadline,
both as offsets. The second call is answered PENDING, and changes nothing.

Cause: `is_same_deadline` in crates/participant/src/state/openings.rs takes any two closes of one date for the same, in either
direction, although the deadline in force is only one of them.

CONTROL=1 leaves out the first calendar, so that the close has never moved.
"""
import json
import os
import time

from harness import Broken, Cluster, leg, outcome, run, until

TODAY, TOMORROW = (time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * days)) for days in (0, 1))
CONTROL = os.environ.get("CONTROL")


def set_calendar(c, *days):
    """Each day is its date, its opening and its close, in seconds since 1970."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": listed}, file)
    said = c.cli("govern", "set-calendar", c.root + "/calendar.json")
    time.sleep(0.5)
    return said


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 1000)
    now = int(time.time())
    early, late, key = now + 8, now + 3600, {"coordinator": "b", "trade_id": "t"}
    if not CONTROL:
        set_calendar(c, (TODAY, now - 60, early))
    set_calendar(c, (TODAY, now - 60, late))

    def instruct(party, by):
        return outcome(c.call(party, "instruct", party=party, legs=[leg("a", "b", 700)], settle_by=by * 10**6, **key))

    assert instruct("a", late) == "PENDING"
    time.sleep(0.5)
    repeat = instruct("a", early)
    if "ID_CONFLICT" in repeat:
        return "the other deadline was refused"
    assert repeat == "PENDING" and time.time() < early, repeat
    time.sleep(early + 1 - time.time())
    instruct("b", late)
    c.call("b", "coordinate", sides=["a", "b"], settle_by=late * 10**6, **key)
    if until(lambda: c.balance("b") == 700, 5):
        raise Broken("the call with the earlier deadline was answered PENDING, and a paid after that deadline")
    return "nothing settled after the deadline"


run(scenario)
