#!/usr/bin/env python3
"""G2; docs/operate/recovery.md, step 5: "repeat any change of governance that it lacks", and the mediators then decide trades again.

Trigger: `govern upgrade` is the change that the log loses, while its readers are away and the governor has no copy, as in the second run of 2001.
The resumption itself puts format 8 in force, so the registry lacks nothing. The mediators wait "for the governors to repeat a change", which they do not name.
`govern upgrade` answers that the format is in force, and changes nothing. Every trade times out until somebody makes up a change that nobody wants.

Cause: `misses_a_change` (mediator/src/node.rs) holds until any change follows, but no command sends a change that would leave the registry as it is.

With CONTROL=1 the readers are back before the order. It needs FORMAT_7_HARBOURLINE."""
import os
import shutil
import signal
import time

from disaster import SEQUENCERS, all_ready, resume_log
from harness import Broken, Cluster, leg, outcome, run, until
from releases import release


def scenario():
    with release(7):
        c = Cluster({"central-bank": 1, "bank-a": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=len(SEQUENCERS))
        c.up()
        c.fund("bank-a", 1000)
    readers = [it for it in c.nodes if it not in SEQUENCERS and it != "objects-0"]
    c.kill(*readers, *SEQUENCERS, number=signal.SIGTERM)
    c.kill("objects-0", number=signal.SIGTERM)
    c.up()
    time.sleep(3)
    c.kill("objects-0")
    c.cli("govern", "upgrade")
    time.sleep(2)
    c.kill(*SEQUENCERS, *readers)
    c.wipe(*SEQUENCERS)
    shutil.rmtree(c.dir + "/governance/changes")
    c.up("objects-0")
    c.start(*SEQUENCERS, *(readers if os.environ.get("CONTROL") else []))
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 30)
    resume_log(c)
    c.start(*[it for it in readers if it not in c.processes])
    until(lambda: all_ready(c), 15)
    said = c.cli("govern", "upgrade").strip()

    def pay():
        return outcome(c.submit("central-bank", os.urandom(8).hex(), leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")))

    if not until(lambda: pay() == "COMMITTED", 20):
        raise Broken(f"`govern upgrade` said \"{said}\" Trades get {pay()}, and a mediator waits for {c.health('mediator-0')['waiting_for']}")
    return "trades are decided again"


run(scenario)
