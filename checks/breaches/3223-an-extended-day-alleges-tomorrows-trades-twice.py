#!/usr/bin/env python3
"""docs/integrate/offers.md: "An alleged offer is pushed when it comes, and again with `withdrawn` and the same `number` when it goes."
docs/integrate/iso20022.md: a message "that is repeated keeps its BizMsgIdr and has PssblDplct, so drop ids that you have seen" (D21, N134).

A seller's offer for tomorrow is alleged. Governance extends today, so tomorrow opens later. The buyer's gateway sends the very same
sese.028 again, under a new id and without PssblDplct, and no sese.029 between the two. A bank that drops the ids that it has seen has two
allegements for one sale. There is no fault. Nodes of format 5 do not do this.

Cause: `move_alleged_offer` in crates/participant/src/core/offer/dates.rs publishes the alleged offer again. `Tables::report_change` in
crates/iso20022/src/reports.rs takes every such change for a new allegement, as the released gateway does too.
CONTROL=1 lists the same hours again."""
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
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    got, now = start_gateway(c, "bank-a"), int(time.time())

    def close_today_at(close):
        assert "error[" not in set_calendar(c, (day(), now - 100, close), (day(1), close, now + 86400))

    close_today_at(now + 3600)
    c.cli("offer", "deliver", "10", "XS1", "--to", "bank-a", "--reference", "S", "--settle-from", day(1), "--settle-within", "9d", "--as", "bank-b")
    assert until(lambda: got("sese.028"), 20)
    close_today_at(now + (3600 if CONTROL else 5400))
    until(lambda: len(got("sese.028")) > 1, 6)
    fresh = [it for it in got("sese.028") if "PssblDplct" not in it]
    if len(fresh) - len(got("sese.029")) > 1:
        ids, documents = [re.search("BizMsgIdr>(.*?)<", it)[1] for it in fresh], {it.splitlines()[3] for it in fresh}
        raise Broken(f"one offer was alleged as {ids}, with {len(documents)} distinct document and no PssblDplct")
    return "the offer is alleged once"


run(scenario)
