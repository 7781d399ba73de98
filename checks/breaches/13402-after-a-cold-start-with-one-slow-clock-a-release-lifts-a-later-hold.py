#!/usr/bin/env python3
"""C15: "No decision depends on a node's clock." docs/integrate/dates.md: a change takes effect "never over one that its caller had not seen".
docs/integrate/api.md: "A grant never undoes a change that its caller had not seen."

Trigger: one of four sequencers has a wall clock that is 10 s slow. All sequencers are down for 8 s. Towards the end of that, a bank's job calls for a release
and a grant, which wait for its line. When the log is back, the bank's desk holds the sale and revokes the mandate, and both are confirmed. Then the job's
line is back. Its release lifts the later hold and its grant undoes the later revocation.

Cause: after a cold start the log goes on from a time that all sequencers' clocks agree has passed (crates/sequencer/src/replica/time/clock.rs). A participant's
`LedgerClock` (crates/participant/src/clock.rs) has counted the whole outage, and keeps that reckoning for 2 to 4 s more. So its `now` is no lower bound
on the log's time, as the libraries and the gateway take it to be, and the call's `as_of` covers changes that came after its start.

With CONTROL=1 all clocks are right."""

import contextlib
import os
import subprocess
import sys
import threading
import time

from disaster import SEQUENCERS
from harness import FAR, Broken, Cluster, leg, outcome, run, until
from late_job import open_line
from services import CONTROL, profile_via

sys.path.insert(0, os.path.abspath("clients/python"))
from harbourline import Client, Problem

SLOW_CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME) time->tv_sec -= 10;
    return result;
}
"""


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", c.root + "/clock.so", "-xc", "-"], input=SLOW_CLOCK, text=True, check=True)
    c.up()
    c.fund("bank-a", 1000)
    c.fund("bank-a", 10, "XS1", "registrar")
    c.grant("bank-a", "bank-b", "EUR")
    terms = {"reference": "R", "instrument": "XS1", "quantity": 10, "settle_by": FAR, "hold": True}
    c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_DELIVER", counterparty="bank-b", **terms)
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_RECEIVE", counterparty="bank-a", **terms)

    def sale() -> str:
        return c.call("bank-a", "offer", party="bank-a", reference="R")["state"]

    def quietly(call) -> None:
        with contextlib.suppress(Problem):
            call()

    assert until(lambda: sale() == "STATE_PENDING", 10)
    job, desk = Client.from_profile(profile_via(c, "bank-a", c.ip + ":8443")), Client.from_profile(c.dir + "/clients/bank-a.toml")
    time.sleep(2)
    c.kill(*SEQUENCERS)
    time.sleep(7)
    calls = lambda: job.grant("bank-b", ["EUR"], limit=1000), lambda: job.amend_offer("R", hold=False)
    threads, began = [threading.Thread(target=quietly, args=(it,), daemon=True) for it in calls], time.time()
    for it in threads:
        it.start()
    time.sleep(1)
    slow, *others = SEQUENCERS
    c.start(*others)
    if not CONTROL:
        os.environ["LD_PRELOAD"] = c.root + "/clock.so"
    c.start(slow)
    os.environ.pop("LD_PRELOAD", None)
    desk.revoke("bank-b")
    assert desk.amend_offer("R", hold=True).hold and not desk.mandates("bank-b")
    gap = time.time() - began
    open_line((c.ip, 8443), c.api_at["bank-a"][0])
    for it in threads:
        it.join(60)
    c.call("bank-b", "amend-offer", party="bank-b", reference="R", hold="HOLD_OFF")
    wrong = ["the sale has settled after the hold"] * until(lambda: sale() == "STATE_SETTLED", 6)
    wrong += ["the grantee has taken 1000 EUR after the revocation"] * (outcome(c.submit("bank-b", "take", leg("bank-a", "bank-b", 1000))) == "COMMITTED")
    if wrong:
        raise Broken(", and ".join(wrong) + f". The job's calls had begun {gap:.1f} s before the desk's were confirmed")
    return "the revocation and the hold stand"


run(scenario)
