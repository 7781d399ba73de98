#!/usr/bin/env python3
"""docs/integrate/statements.md: `UNSETTLED` means that at the close the instruction's "settlement date had come" (R12, N124).
docs/integrate/dates.md: "The latest of the sides' dates counts."

A funded payment is instructed by bank-a from Monday, and by bank-b from Wednesday. It matches, and bank-a's node says that it is waiting
for its date and is not failing. bank-a's final statement for Monday lists it as a fail all the same, and bank-b's does not. No fault.

Cause: `Statement::was_due` in crates/harbourline/src/commands/reading/statement.rs looks only at the party's own `settle_from`.
CONTROL=1 has both sides give Wednesday."""
import json
import os
import subprocess
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": int(opens * 1e6), "cash_cut_off": int(closes * 1e6), "closes_at": int(closes * 1e6)} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def command(c, *words):
    return subprocess.run([BINARY, *words], env=dict(os.environ, HARBOURLINE_DIR=c.dir), capture_output=True, text=True, timeout=120, check=False)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    now = time.time()
    set_calendar(c, (day(), now - 100, now + 6), (day(1), now + 6, now + 3600), (day(2), now + 3600, now + 7200))
    terms = ["--id", "t1", "--settle-by", day(2)]
    for party, date in ("bank-a", day(2 if CONTROL else 0)), ("bank-b", day(2)):
        c.cli("instruct", "--as", party, "--coordinator", "bank-a", *terms, "--settle-from", date, "50 EUR from bank-a to bank-b")
    c.cli("coordinate", "--as", "bank-a", *terms, "bank-a", "bank-b")
    assert time.time() < now + 5, "too slow"
    time.sleep(now + 8 - time.time())
    status = c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id="t1")
    statement = json.loads(command(c, "statement", day(), "--json", "--as", "bank-a").stdout)
    assert statement["final"]
    if statement["fails"]:
        obstacles = [it["kind"] for it in status["waiting_for"]]
        raise Broken("two days before its date the trade is listed as {}. Its node says failing={}, waiting for {}".format(statement["fails"][0]["reason"], status["failing"], obstacles))
    return "a trade whose date has not come is no fail"


run(scenario)
