#!/usr/bin/env python3
"""C25 and P11: a node keeps `history_seconds` of history, "up to an hour more" only for a stream or after an absence, and its disk is sized by that.
A registrar's node keeps 4 s. It announces a coupon with its record time now and its payment in a year. From then on it prunes nothing, of any
party or instrument, and raises no alarm. No page of the manual says so. With the default week, any dividend that is paid a month after its
record date has the node keep four times what it was sized for.

`spare_registers` (participant/src/sweep.rs) holds the node's one horizon at the `record_at` of every coupon that is not filed, and `pay_from`
has no upper bound. With CONTROL=1 there is no coupon."""
from pathlib import Path

from harness import *
from stress import CONTROL

HISTORY_S, WAIT_S = 4, 40


def scenario():
    c = Cluster(dict.fromkeys(["central-bank", "registrar"], 1), sequencers=4)
    file = Path(c.dir, "nodes/registrar/node.toml")
    text, count = re.subn(r"(?m)^history_seconds = .*", f"history_seconds = {HISTORY_S}", file.read_text())
    file.write_text(text if count else text.replace("[role.participant]\n", f"[role.participant]\nhistory_seconds = {HISTORY_S}\n"))
    c.up(), c.grant("registrar", "central-bank", "EUR"), time.sleep(1)
    now = c.now("registrar")
    terms = {"kind": "KIND_COUPON", "instrument": "XS1", "currency": "EUR", "rate": {"numerator": 1, "denominator": 1}}
    if not CONTROL and "error" in (answer := c.call("registrar", "announce-event", party="registrar", event_id="C1", record_at=now, pay_from=now + 365 * 86400 * 10**6, **terms)):
        return "the announcement was refused with " + answer["error"]["code"]
    time.sleep(1)

    def pay(id):
        c.settle("central-bank", id, leg("central-bank", "registrar", 1, kind="KIND_ISSUE"))

    def is_pruned():
        pay(f"t{random.getrandbits(64):x}")
        return c.call("registrar", "receipt", party="registrar", submitter="central-bank", trade_id="first").get("error", {}).get("code") == "HISTORY_PRUNED"

    pay("first")
    if until(is_pruned, WAIT_S):
        return "a payment was pruned once the history had passed"
    if alarms := c.health("registrar")["alarms"]:
        return f"the node says why it does not prune: {alarms}"
    raise Broken(f"with a history of {HISTORY_S} s, a cash payment that has nothing to do with the coupon was still kept after {WAIT_S} s, and there is no alarm")


run(scenario)
