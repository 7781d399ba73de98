#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a message "that is repeated keeps its `BizMsgIdr`", and a gateway without its state "sends `GAPS` in place of
all from before the upgrade to format 7".

A gateway of an earlier release reports a credit, and a day's statements. After the upgrade it loses its state. Format 5 made ids from what
only that state had, so a repeat could pass for news. Needs a build of format 6 in $FORMAT_6_HARBOURLINE."""
import shutil
import signal
import time

from days import day, set_calendar
from gateway import Gateway
from harness import Broken, Cluster, run, until
from releases import release


def scenario() -> str:
    with release(6):
        c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
        c.up()
        gateway = Gateway(c, "bank-a")
        c.fund("bank-a", 1000)
        now = int(time.time())
        set_calendar(c, (day(), now - 100, now + 4), (day(1), now + 4, now + 7200))
        assert until(lambda: gateway.got("camt.053") and gateway.got("camt.054"), 30)
    gateway.stop()
    gateway.empty()
    c.kill(*c.nodes, number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")
    shutil.rmtree(gateway.folder / "state")
    gateway.start()
    c.cli("issue", "7", "EUR", "--to", "bank-a", "--as", "central-bank")
    assert until(lambda: gateway.got("camt.054", '"EUR">7<'), 30), gateway.log()
    time.sleep(2)  # Statements have a queue of their own.
    if gateway.got("camt.053") or gateway.got("camt.054", '"EUR">1000<'):
        raise Broken("a new state repeats what an earlier release has sent")
    if len(gateway.got("admi.007", "GAPS")) != 1:
        raise Broken("it passes over the time before the upgrade, and does not say so once")
    return "it sent GAPS, and only what followed the upgrade"


run(scenario)
