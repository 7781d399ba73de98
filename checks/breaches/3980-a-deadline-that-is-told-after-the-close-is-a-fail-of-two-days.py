#!/usr/bin/env python3
"""docs/integrate/statements.md: "A deadline at a day's close belongs to that day, whether it is the party's own or a counterparty's" (R12, N124).

This is what the fix of 3483 has left. Both deadlines are tomorrow's close. The seller brings its own forward to today's close. The change is
sequenced, and its node is then down until after the close. The seller's statements list the trade once, as EXPIRED today. The buyer's list it
as UNSETTLED today, and as EXPIRED tomorrow.

Cause: the notice of an expiry has no time. `on_expiry_notice` in crates/participant/src/core/instruction/shared_expiry.rs calls `note_lapse`,
which knows only the deadline that was last alleged. CONTROL=1 has the same outage begin two seconds later, once the change has been alleged."""
import json
import os
import signal
import time
from pathlib import Path

from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def state(c, party):
    return c.call(party, "offer", party=party, reference="R")["state"]


def match(c, *terms):
    """The seller has no bonds, so the trade waits."""
    c.cli("offer", "deliver", "100", "XS1", "--to", "buyer", "--reference", "R", *terms, "--as", "seller")
    c.cli("offer", "receive", "100", "XS1", "--from", "seller", "--reference", "R", *terms, "--as", "buyer")
    assert until(lambda: state(c, "buyer") == state(c, "seller") == "STATE_PENDING", 5)


def fails(c, party, date):
    statement = json.loads(c.cli("statement", date, "--json", "--as", party))
    return [it["reason"] for it in statement["fails"]], statement["final"]


def scenario():
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    sequencers, now = [f"sequencer-{n}" for n in range(4)], int(time.time())
    close = now + 12
    set_calendar(c, (day(), now - 100, close), (day(1), now + 7200, now + 9000))
    match(c, "--settle-from", day(), "--settle-by", day(1))
    time.sleep(2)
    link = c.connect("seller")
    c.send_signal(signal.SIGSTOP, *sequencers)  # Only to place the outage.
    c.send(link, "seller", "amend-offer", {"party": "seller", "reference": "R", "settle_by": close * 10**6, "if_revision": 0})
    time.sleep(0.25)
    if not CONTROL:
        c.send_signal(signal.SIGSTOP, "seller")
    c.send_signal(signal.SIGCONT, *sequencers)
    time.sleep(2)
    c.kill("seller")
    sleep_until(close + 2)
    c.up("seller")
    assert until(lambda: state(c, "buyer") == state(c, "seller") == "STATE_EXPIRED", 15)
    seller, buyer = ([fails(c, party, day(it))[0] for it in (0, 1)] for party in ("seller", "buyer"))
    if seller != buyer:
        raise Broken(f"for today and tomorrow the seller's fails are {seller}, and the buyer's {buyer}")
    return f"both sides list {seller}"


run(scenario)
