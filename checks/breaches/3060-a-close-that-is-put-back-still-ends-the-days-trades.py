#!/usr/bin/env python3
"""A close is brought forward and put back before either time has come. The day's trades expire at the withdrawn time.

Promise (N46, I45; docs/integrate/dates.md): a date stands "for its close as a deadline", and "a new calendar also counts for what
is already waiting". An instruction "stays open until its `settle_by`".

Trigger: both sides instruct until today's close, one on hold. Governance lists an earlier close, and corrects that at once. A repeat
with the first deadline is taken. The instructions expire at the withdrawn close, with the day open for another hour. Format 5 settles.

Cause: `Moves::deadline` in crates/participant/src/core/instruction/dates.rs only lowers the stored deadline. It does not bring it
back as far as the time to which the party has consented.

CONTROL=1 leaves out the earlier close.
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
    close, key = now + 3600, {"coordinator": "b", "trade_id": "t"}
    set_calendar(c, (TODAY, now - 60, close))
    terms = dict(key, legs=[leg("a", "b", 700)], settle_by_date=TODAY)
    for party in "ab":
        assert outcome(c.call(party, "instruct", party=party, hold=party == "a", **terms)) == "PENDING"
    assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by_date=TODAY, **key)
    early = int(time.time()) + 8
    if not CONTROL:
        set_calendar(c, (TODAY, now - 60, early))
    set_calendar(c, (TODAY, now - 60, close))
    repeat = outcome(c.call("a", "instruct", party="a", hold=True, **terms))
    assert time.time() < early, "too slow"
    time.sleep(early + 1 - time.time())
    c.call("a", "amend-instruction", party="a", hold="HOLD_OFF", **key)
    if not until(lambda: c.balance("b") == 700, 5):
        state = c.call("a", "instruction", party="a", **key)["state"]
        assert state == "STATE_EXPIRED", state
        raise Broken(f"it is {state} an hour before its deadline and the day's close, and a repeat with that deadline was {repeat}")
    return "it settled"


run(scenario)
