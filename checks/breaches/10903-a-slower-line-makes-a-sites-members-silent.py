#!/usr/bin/env python3
"""Promise O42 (when a front fails or is slow its members move, and none is called silent), and O31.

Trigger: an ordinary fault. The line to one site is rerouted, and its round trip goes from 20 to 220 ms, with no loss. That carries a trade in 0.3 s. Yet about a second
later every trade with a member in that site is TIMED_OUT or NODE_SILENT, for 2 to 6 s. With SECOND=1 another site has been lost before, and it is 7 to 10 s.
With CONTROL=1 the line is as slow from the start, and every trade commits.

Cause: both of the site's sequencers are judged to limp for their link, and `stands_aside` (crates/sequencer/src/consensus.rs) has them close their members' working
connections, although those members are behind the same link. A new connection takes three or four round trips, and `Route::tick` in crates/stream/src/route.rs counts
its handshakes as silence, since `heard` is called only for replies. So the member hangs up on each healthy replica after 400 ms, until whole rounds have doubled its patience.
"""
import collections
import json
import os
import threading
import time

from cuts_clients import every
from cuts_sites import CONTROL, Sites
from harness import Broken, leg, outcome, run


def scenario():
    c = Sites({"central-bank": [1], "bank-a": [3], "bank-b": [1], "bank-c": [3]})
    reroute = lambda: c.net.between(3, [1] if os.environ.get("SECOND") else [1, 2], delay_ms=110)
    if CONTROL:
        reroute()
    c.up(), c.lead_from(1)
    c.fund("bank-b", 10**6), c.grant("bank-a", "bank-b", "EUR"), c.grant("bank-c", "bank-b", "EUR")
    if os.environ.get("SECOND"):
        c.net.lose(2)
    time.sleep(5)
    ends, over = [], threading.Event()

    def pay(n):
        began, link = time.time(), c.connect("bank-b")
        c.send(link, "bank-b", "submit", {"submitter": "bank-b", "trade_id": f"p{n}", "legs": [leg("bank-b", ("bank-a", "bank-c")[n % 2], 1)], "wait": True})
        ends.append((began, outcome(json.load(link.getresponse()))))

    every(0.1, pay, over), time.sleep(3)
    assert ends and all(end == "COMMITTED" for _, end in ends), ends
    reroute(), time.sleep(15), over.set(), time.sleep(4)
    if len(failed := [it for it in ends if it[1] != "COMMITTED"]) > 1:
        lasted, codes = max(failed)[0] - min(failed)[0], dict(collections.Counter(end for _, end in failed))
        raise Broken(f"for {lasted:.1f} s, funded payments to running members on a line without loss failed: {codes}")
    return f"{len(ends) - len(failed)} of {len(ends)} payments committed"


run(scenario)
