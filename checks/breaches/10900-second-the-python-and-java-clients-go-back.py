#!/usr/bin/env python3
"""Promises C30 and C32, and docs/integrate/clients.md: "The client moves to the node's other replica when one fails or is much slower".

Trigger: as in 10900, with a Python and a Java client that each pay ten times a second, and a Python client that follows the updates. For as long as the cut lasts,
payments take seconds, and the stream may bring nothing at all. With CONTROL=1 the site is lost outright.

Cause: `_probe` in clients/python/harbourline/transport.py and `probe` in clients/java/src/main/java/harbourline/Transport.java trust `lag_ms`, as the Rust library does.
It needs Java and Maven, or $HARBOURLINE_JAVA.
"""
import itertools
import logging
import threading
import time

from cuts_clients import Java, Python
from cuts_sites import CONTROL, Sites
from harness import Broken, run


def scenario():
    c = Sites({"central-bank": [3, 2], "bank-a": [1, 2], "bank-b": [2, 3]})
    c.up(), c.lead_from(1)
    c.fund("bank-a", 10**6), c.grant("bank-b", "bank-a", "EUR")
    c.net.between(0, [2, 3], delay_ms=10)
    payers, heard = {"Java": Java(c), "Python": Python(c)}, []
    logging.disable()

    def follow():
        for batch in payers["Python"].library.Client.from_profile(c.dir + "/clients/bank-a.toml").follow(0):
            heard.extend(time.time() for _ in batch.updates[:1])

    threading.Thread(target=follow, daemon=True).start()
    time.sleep(4)
    (c.net.lose if CONTROL else c.net.cut)(1)
    first = time.time() + 14  # The Python client takes 10 s to notice a silence.
    time.sleep(34)
    last = time.time()
    time.sleep(6)
    assert c.health("bank-a-1")["ready"], "the twin is not well"
    wrong = []
    for name, payer in payers.items():
        waits = [took for began, took, _ in payer.payments() if first <= began < last]
        assert waits, "no payment ended"
        if (late := sum(it > 0.5 for it in waits)) > len(waits) / 10:
            wrong.append(f"{late} of {len(waits)} {name} payments took over 0.5 s, and one {max(waits):.1f} s")
    times = [first, *(it for it in heard if first < it < last), last]
    if (gap := max(b - a for a, b in itertools.pairwise(times))) > 2:
        wrong.append(f"the Python stream brought no update for {gap:.0f} s")
    if wrong:
        raise Broken("from 14 to 34 s into the cut, with a healthy twin, " + "; ".join(wrong))
    return "both clients stayed at the twin"


run(scenario)
