#!/usr/bin/env python3
"""N9: the released clients keep working. D22: a gateway outlasts every fault. docs/integrate/dates.md: "Governance lists up to 4,096
business days", in a file that "has the form that `harbourline calendar --json` prints".

Governance lists 4,096 days. One closes, and governance lists the next 4,096. The gateway of format 5 ends with TOO_LARGE, and so does
every command of that release that takes a date. Nor does `set-calendar` take what `calendar --json` now prints. A shorter list gets there
once enough days have closed. Refusing the second list would be right too. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: `Calendar::followed_by` in crates/ledger/src/calendar/succession.rs keeps the closed days beyond the limit, and `GetCalendar` gives
them all. Format 5's client checks the limit as it reads the answer. CONTROL=1 lists one day fewer."""
import json
import os
import re
import subprocess
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    return c.cli("govern", "set-calendar", c.root + "/calendar.json", check=False)


def start_gateway(c, party, binary=BINARY):
    """Returns a function that gives the outbox's messages of a kind, in the order of their names."""
    with open(c.root + "/gateway.log", "w") as log:
        words = [binary, "iso20022", c.root + "/gateway", "--profile", f"{c.dir}/clients/{party}.toml"]
        c.processes["gateway"] = subprocess.Popen(words, stdout=log, stderr=log)
    assert until(lambda: "is running" in Path(c.root + "/gateway.log").read_text(), 30)
    return lambda kind: [it.read_text() for it in sorted(Path(c.root + "/gateway/outbox").glob(f"*.{kind}.xml"))]


def scenario():
    released = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    got, now = start_gateway(c, "bank-a", released), int(time.time())
    later = [(day(ahead), now + 86400 * ahead, now + 86400 * ahead + 3600) for ahead in range(1, 4096 if CONTROL else 4097)]
    assert "error[" not in set_calendar(c, (day(), now - 100, now + 5), *later[:-1])
    time.sleep(max(0, now + 7 - time.time()))
    if "TOO_LARGE" in (said := set_calendar(c, *later)):
        return "the second list is refused"
    assert "error[" not in said, said
    c.fund("bank-a", 1000)
    assert until(lambda: got("camt.054") or c.processes["gateway"].poll() is not None, 30)
    if not got("camt.054"):
        raise Broken("the gateway ended: " + re.search(r"error\[.*", Path(c.root + "/gateway.log").read_text())[0])
    return "the gateway goes on"


run(scenario)
