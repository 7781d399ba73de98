#!/usr/bin/env python3
"""Promise C30, and docs/integrate/clients.md, of both libraries: "The client moves to the node's other replica when one fails or is much slower".

Trigger: an ordinary fault. A site loses power, with bank-a's first replica. A moment later bank-a's Python client puts a matched delivery on hold, 6 s before it falls due.
The client's other calls are at the twin within about 2 s. The hold waits out 10 s at the dead replica, so the delivery settles and the hold is TOO_LATE. A stream
waits as long. The Java and Rust libraries take 1.2 to 1.5 s. With CONTROL=1 only that replica's process is killed, so that its connections are refused.

Cause: `Transport.lines` and `_receive` in clients/python/harbourline/transport.py block on the socket for `SILENCE_SECONDS`, and never look whether `Selection` has
moved on, as `Try.receive` does in Java. The client sends no pings either, as the Rust library does.
"""
import time
from datetime import timedelta

from cuts_sites import CONTROL, Sites, python_client
from harness import Broken, run


def scenario():
    c = Sites({"registrar": [1, 2], "bank-a": [3, 1], "bank-b": [2, 1]})
    c.up(), c.lead_from(1, 2), c.fund("bank-a", 100, "XS1", "registrar")
    library = python_client()
    seller, buyer = (library.Client.from_profile(f"{c.dir}/clients/{it}.toml") for it in ("bank-a", "bank-b"))
    terms = {"settle_by": timedelta(hours=1), "settle_from": buyer.offset(timedelta(seconds=6.5))}
    seller.make_offer("S", "deliver", "bank-b", "XS1", 7, **terms), buyer.make_offer("P", "receive", "bank-a", "XS1", 7, **terms)
    c.kill("bank-a") if CONTROL else c.net.lose(3)
    began = time.time()
    try:
        said = "on hold" if seller.amend_offer("S", hold=True).hold else "not on hold"
    except library.Problem as problem:
        said = problem.code
    took = time.time() - began
    time.sleep(max(0, 8 - took))
    if c.balance("bank-b", "XS1"):
        raise Broken(f"a hold that was given 6 s in time took {took:.1f} s with a healthy twin, and got {said}. The delivery has settled")
    return f"the hold took {took:.1f} s"


run(scenario)
