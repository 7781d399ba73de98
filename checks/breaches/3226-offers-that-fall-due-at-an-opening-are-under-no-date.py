#!/usr/bin/env python3
"""`harbourline offers list --help`: with `--date`, "Only those that fall due on this date" (N106). docs/integrate/statements.md: "A date
runs from the close of the business day before it to its own close."

Two offers match, to settle from a time in the night before tomorrow's opening, as a sese.023 with midnight as its `DtTm` would. They
settle as tomorrow opens. But `--date` lists them for neither today nor tomorrow, so a bank that funds each day by that list is short.
There is no fault, and the calendar never changes.

Cause: `list` in crates/harbourline/src/commands/trading/offers.rs asks for the span from the opening to the close, and the node compares
that with the bare `settle_from`. So the nights are in no date. CONTROL=1 gives a time just after the opening."""
import json
import os
import time
from pathlib import Path

from harness import Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    return c.cli("govern", "set-calendar", c.root + "/calendar.json", check=False)


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 10, "XS1", "registrar")
    now = int(time.time())
    assert "error[" not in set_calendar(c, (day(), now - 100, now + 5), (day(1), now + 9, now + 3600))
    terms = ["10", "XS1", "--reference", "R", "--settle-within", "9d", "--settle-from", time.strftime("%FT%TZ", time.gmtime(now + (10 if CONTROL else 7)))]
    c.cli("offer", "deliver", *terms, "--to", "bank-a", "--as", "bank-b")
    c.cli("offer", "receive", *terms, "--from", "bank-b", "--as", "bank-a", "--wait")
    assert json.loads(c.cli("statement", day(1), "--as", "bank-a", "--json"))["movements"]
    counts = [len(json.loads(c.cli("offers", "list", "--all", "--date", day(ahead), "--as", "bank-a", "--json"))["offers"]) for ahead in (0, 1)]
    if counts != [0, 1]:
        raise Broken(f"the offer fell due and settled tomorrow, and --date lists {counts} offers for today and tomorrow")
    return "the offer is listed under its date"


run(scenario)
