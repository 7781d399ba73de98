#!/usr/bin/env python3
"""`resume-log` says that a lost extension of the business day was made again, but the day has closed at its old time.

Promise (docs/operate/recovery.md, The way on, step 4; governance.md): a lost log gets each change back from `governance/changes/`.
dates.md: "governance can extend a day that is under way".

What happens: while the object store is away, governance extends today by an hour, and members show the new close. The sequencers'
disks are lost, and the old close passes during the halt. `resume-log` hands the change in again, and reports that with no warning.
The calendar has the old close, a funded payment that is dated today does not settle, and the extension cannot be repeated.

Cause: from format 6, `adopt_calendars` in crates/participant/src/core/instruction/dates.rs judges a calendar at the offset of its
delivery. For a change that is played again, that is after the old close, so `Calendar::followed_by` drops the extension.

CONTROL=1 has the old close come after the resumption.
"""
import json
import os
import re
import time

from harness import FAR, Broken, Cluster, leg, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=4)
    c.up()
    c.fund("a", 1000)
    began = int(time.time())

    def close_after(seconds):
        close = (began + seconds) * 10**6
        day = {"date": time.strftime("%Y-%m-%d", time.gmtime(began)), "opens_at": began * 10**6, "cash_cut_off": close, "closes_at": close}
        with open(c.root + "/days.json", "w") as file:
            json.dump({"days": [day]}, file)
        c.cli("govern", "set-calendar", c.root + "/days.json")
        return close

    def shown():
        return int(json.loads(c.cli("calendar", "--json", "--as", "a"))["days"][-1]["closes_at"])

    def is_back(node):
        c.start(*[it for it in c.nodes if c.processes[it].poll() is not None])  # As `harbourline run` does.
        time.sleep(0.3)
        return "LOG_ABANDONED" in c.log(node) and c.health(node)["ready"]

    close_after(600 if os.environ.get("CONTROL") else 25)
    time.sleep(3)
    c.keep_no_changes()
    c.kill("objects-0")
    extended = close_after(3600)
    assert until(lambda: shown() == extended, 5)
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.up("objects-0")
    c.start(*SEQUENCERS)
    assert until(lambda: time.time() > began + 26 and all("LOG_LOST" in c.health(it).get("alarms", ()) for it in SEQUENCERS), 60)
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    said = c.cli("govern", "resume-log", "--lost-after", after)
    assert until(lambda: all(is_back(it) for it in ("central-bank", "a", "b")), 60)
    terms = {"coordinator": "a", "trade_id": "t", "settle_by": FAR}
    for party in "a", "b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 700)], settle_from=began * 10**6, **terms)
    assert "error" not in c.call("a", "coordinate", sides=["a", "b"], **terms)
    if not until(lambda: c.balance("b") == 700, 15):
        raise Broken(f"the day closed {(extended - shown()) // 10**6} s early, and today's payment is not made. resume-log said: {said}")
    return "the extension was made again"


run(scenario)
