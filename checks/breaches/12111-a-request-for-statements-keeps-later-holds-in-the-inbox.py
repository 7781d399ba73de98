#!/usr/bin/env python3
"""docs/integrate/dates.md: "No counterparty or quota can block a hold". docs/operate/quotas.md: holds are counted apart, "so the token's
other work cannot keep them out."

The gateway is working through a batch at the pace that its token's `calls_per_s` allows. The bank asks for the statements of the last 30
days, with an empty file for each, and then sends a hold for a matched sale, 25 s before that is due. The hold's file stays unread, and
the sale settles. One request for statements costs a later hold 3 to 12 s.

Cause: `take_claim` in crates/iso20022/src/inbox.rs calls the node for each such file, with `present`, which counts as ordinary work and
waits for the quota among the gateway's own 2,048 tasks. Nothing more is taken from the inbox meanwhile. `refusal` waits there too.

With CONTROL=1 no statements are asked for."""

import json
import time

from connectors import instruction, limited_profile, many, modification
from gateway import Gateway, sese023
from harness import Broken, Cluster, run, until
from services import CONTROL


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    profile = limited_profile(c, "bank-b", calls_per_s=50, burst_seconds=2)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    buyer, seller = Gateway(c, "bank-a"), Gateway(c, "bank-b", "--profile", profile, "--messages-per-file", "1000")

    def sale() -> dict:
        link, token = c.connect("bank-b"), c.setting("clients/participants/bank-b.toml", "token")
        link.request("POST", "/v1/offer", json.dumps({"party": "bank-b", "reference": "S-1"}), {"authorization": "Bearer " + token})
        return json.load(link.getresponse())

    due = int(time.time()) + 35
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(due))
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, when))
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, when))
    assert until(lambda: sale().get("state") == "STATE_PENDING", 5)
    seller.put(many([instruction(f"batch-{n}", "bank-b", "registrar", "DELI", 1 + n) for n in range(8000)]))
    time.sleep(max(0, due - 25 - time.time()))
    for ago in range(0 if CONTROL else 30):
        (seller.folder / "inbox" / time.strftime("%Y-%m-%d.statements", time.gmtime(time.time() - 86400 * ago))).touch()
    time.sleep(0.1)
    seller.put(modification("S-1", "bank-b", hold=True))
    spare = due - time.time()
    assert spare > 20, "too slow"
    if not until(lambda: sale()["hold"] or time.sleep(0.3), spare):
        assert until(lambda: sale()["state"] == "STATE_SETTLED" or time.sleep(0.5), 30), sale()
        raise Broken(f"the hold was in the inbox {spare:.0f} s before the sale was due, and has not been carried out. The sale has settled")
    return "the hold took effect"


run(scenario)
