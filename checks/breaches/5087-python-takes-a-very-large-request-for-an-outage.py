#!/usr/bin/env python3
"""docs/integrate/api.md, Limits: a request has at most 4 MiB. clients.md: a call is sent again only while a retry can help.

A Python program hands in a batch of 30 MB by mistake. Up to some 10 MB it gets TOO_LARGE at once, as Java does at any size. At 30 MB the node hangs up
before the body is sent, and the client sends it again until its patience ends, two minutes by default. It then says that the outcome is not known,
and to try again.

CONTROL=1 sends 5 MB."""

import os
import sys
from datetime import timedelta

from harness import Broken, Cluster, run
from services import CONTROL


def scenario() -> str:
    sys.path.append(os.environ.get("HARBOURLINE_PYTHON", "clients/python"))
    import harbourline

    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    client = harbourline.Client.from_profile(c.dir + "/clients/central-bank.toml")
    client.patience = timedelta(seconds=8)
    legs = [harbourline.Leg("central-bank", "central-bank", "EUR", 1, memo="x" * 4000)] * (1250 if CONTROL else 7500)
    try:
        client.submit("large", legs)
    except harbourline.Problem as problem:
        if problem.code != "TOO_LARGE":
            raise Broken(str(problem))
    return "the request was refused as too large"


run(scenario)
