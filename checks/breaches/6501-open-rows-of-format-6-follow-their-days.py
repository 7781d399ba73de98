#!/usr/bin/env python3
"""docs/integrate/dates.md: "A new calendar also counts for what is already waiting", and that holds across the upgrade.

Format 6 stored a date as the offset of its opening or its close. Such offers must still repeat and match by their dates under
format 7, and follow them when governance moves the days. This guards the upgrade, and no build is known to break it.

Needs $FORMAT_6_HARBOURLINE."""

import json
import signal
import time
from pathlib import Path

from harness import Broken, Cluster, run, until
from releases import release

TODAY, TOMORROW = (time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * it)) for it in (0, 1))
BEGAN = int(time.time())


def set_calendar(c: Cluster, close: int, opening: int) -> None:
    """Today's close and tomorrow's opening, in seconds since 1970."""
    hours = (TODAY, BEGAN - 60, close), (TOMORROW, opening, BEGAN + 9000)
    days = [{"date": date, "opens_at": a * 10**6, "cash_cut_off": b * 10**6, "closes_at": b * 10**6} for date, a, b in hours]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": days}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def offer(c: Cluster, party: str, reference: str, quantity: int, date: str) -> None:
    way = ("deliver", str(quantity), "XS1", "--to", "buyer") if party == "seller" else ("receive", str(quantity), "XS1", "--from", "seller")
    c.cli("offer", *way, "--reference", reference, "--settle-from", date, "--settle-by", date, "--as", party)


def expect(c: Cluster, when: str, **states: str) -> None:
    def seen() -> dict[str, set[str]]:
        return {it: {c.call(party, "offer", party=party, reference=it)["state"] for party in ("seller", "buyer")} for it in states}

    if not until(lambda: seen() == {it: {"STATE_" + state} for it, state in states.items()}, 20):
        raise Broken(f"{when}, the offers are {seen()}")


def scenario() -> str:
    with release(6):
        c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
        c.up()
        c.fund("seller", 10, "XS1", "registrar")
        set_calendar(c, BEGAN + 3600, BEGAN + 7200)
        for party in "seller", "buyer":
            offer(c, party, "unfunded", 100, TODAY)
            offer(c, party, "matched", 1, TOMORROW)
        offer(c, "seller", "alone", 2, TOMORROW)
        set_calendar(c, BEGAN + 3000, BEGAN + 7000)
        expect(c, "under format 6", unfunded="PENDING", matched="PENDING")
        c.kill(*c.nodes, number=signal.SIGTERM)

    c.up()
    c.cli("govern", "upgrade")
    offer(c, "seller", "alone", 2, TOMORROW)
    offer(c, "buyer", "alone", 2, TOMORROW)
    offer(c, "buyer", "unfunded", 100, TODAY)
    expect(c, "after the upgrade", unfunded="PENDING", matched="PENDING", alone="PENDING")
    close = int(time.time()) + 10
    set_calendar(c, close, close + 2)
    time.sleep(max(0, close + 2 - time.time()))
    expect(c, "after the days have moved", unfunded="EXPIRED", matched="SETTLED", alone="SETTLED")
    return "they repeated, matched, expired and settled by their dates"


run(scenario)
