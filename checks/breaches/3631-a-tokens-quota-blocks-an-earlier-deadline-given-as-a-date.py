#!/usr/bin/env python3
"""docs/integrate/dates.md: "No counterparty or quota can block a hold or an earlier deadline" (N36, bug 2456).

A batch job keeps a party's token at its quota. `instructions amend --settle-by DATE` then fails with QUOTA_EXCEEDED, and so does a
`--hold` in the same command.

Cause: `When::edge` in crates/harbourline/src/calls/dates.rs first reads the calendar, which the quota refuses. Python's `span_of` reads
it too. CONTROL=1 gives the deadline as a time, under the same load."""
import json
import os
import re
import threading
import time
from pathlib import Path

from harness import FAR, Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def with_a_desks_token():
    """The profile of bank-a gets a token that has a quota."""
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    settings, profile = Path(c.dir, "nodes/bank-a/node.toml"), Path(c.dir, "clients/bank-a.toml")
    settings.write_text(re.sub(r"(?m)^bytes_per_s = .*", "bytes_per_s = 200_000", settings.read_text()))
    token = re.search(r"eyJ\S+", c.cli("token", settings, "--act", "bank-a")).group()
    profile.write_text(profile.read_text().replace(c.setting("clients/bank-a.toml", "token"), token))
    c.up()
    c.fund("bank-a", 100)
    return c


def use_up_the_quota(c):
    """A batch job goes on handing in instructions, and heeds each time to retry."""
    is_paced, legs = threading.Event(), [leg("bank-b", "bank-a", 1, memo="x" * 2000)] * 32

    def hand_in():
        link = c.connect("bank-a")
        try:
            while True:
                c.send(link, "bank-a", "instruct", {"party": "bank-a", "coordinator": "bank-b", "trade_id": os.urandom(8).hex(), "legs": legs, "settle_by": FAR})
                if error := json.load(link.getresponse()).get("error"):
                    if error["code"] == "QUOTA_EXCEEDED":
                        is_paced.set()
                    time.sleep(error["retry_after_ms"] / 1000)
        except OSError:
            return

    for _ in range(8):
        threading.Thread(target=hand_in, daemon=True).start()
    assert is_paced.wait(60)
    time.sleep(2)


def scenario():
    c = with_a_desks_token()
    c.cli("instruct", "--coordinator", "bank-a", "--id", "t1", "--settle-by", day(5), "100 EUR from bank-a to bank-b", "--as", "bank-a")
    use_up_the_quota(c)
    words = ["instructions", "amend", "t1", "--hold", "--settle-by", day(1) + "T23:59:59Z" * CONTROL, "--as", "bank-a"]
    refused = sum("QUOTA_EXCEEDED" in c.cli(*words, check=False) for _ in range(5))
    if refused:
        raise Broken(f"{refused} of 5 holds with an earlier deadline got QUOTA_EXCEEDED")
    c.cli(*words)
    return "the quota stopped none"


run(scenario)
