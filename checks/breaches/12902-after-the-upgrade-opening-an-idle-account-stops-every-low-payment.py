#!/usr/bin/env python3
"""I46: an instruction spends what is left after all higher ones that are matched and due. O44: open business keeps its meaning at an upgrade.

Under format 7 a bank has 40,000 instructions on hold, and freezes an idle client account that none of them names. Some time after the upgrade it
opens that account, and makes a low payment of 100 from its 1,000 EUR, with three seconds to settle. That ends as EXPIRED. There is no fault.

Cause: `note_unlisted` (crates/participant/src/legacy/suspensions.rs) is set by any account's state, and any lifting counts, even of a bar that stops nothing.
`wake_unlisted` then walks the whole book as for a suspension, and all low payments of the node give way meanwhile.

CONTROL=1 leaves the account frozen. STAY=1 leaves out the upgrade, for a run of format 7 alone."""
import os
import signal
import time

from desk import CONTROL, exchange, must, obstacles, soon
from harness import FAR, Broken, Cluster, leg, run, until
from releases import release

BOOK = int(os.environ.get("BOOK", "40000"))


def scenario():
    def show():
        return c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id="low")

    with release(7):
        c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
        c.up()
        c.fund("bank-a", 1000)
        c.cli("accounts", "open", "bank-a/client", "--as", "bank-a")
        c.cli("accounts", "open", "bank-a/idle", "--as", "bank-a")
        must(c, "bank-a", "set-account", party="bank-a", account="bank-a/idle", state="STATE_FROZEN")
        held = {"party": "bank-a", "coordinator": "bank-a", "legs": [leg("bank-a/client", "bank-a", 1)], "settle_by": FAR, "hold": True}
        for first in range(0, BOOK, 1000):
            exchange(c, "bank-a", [("instruct", dict(held, trade_id=f"held-{it}")) for it in range(first, first + 1000)])
        time.sleep(2)
        c.kill(*list(c.processes), number=signal.SIGTERM)
    c.up()
    if not os.environ.get("STAY"):
        c.cli("govern", "upgrade")
    time.sleep(8)
    if not CONTROL:
        c.cli("accounts", "open", "bank-a/idle", "--as", "bank-a")
    terms = {"coordinator": "bank-a", "trade_id": "low", "settle_by": soon(3)}
    must(c, "bank-b", "instruct", party="bank-b", legs=[leg("bank-a", "bank-b", 100)], **terms)
    must(c, "bank-a", "instruct", party="bank-a", legs=[leg("bank-a", "bank-b", 100)], priority="PRIORITY_LOW", **terms)
    must(c, "bank-a", "coordinate", sides=["bank-a", "bank-b"], **terms)
    seen = set()
    until(lambda: seen.update(obstacles(it := show())) or it["state"] in ("STATE_SETTLED", "STATE_EXPIRED"), 15)
    if (state := show()["state"]) != "STATE_SETTLED":
        raise Broken(f"with {c.balance('bank-a')} EUR that nothing else wants, a low payment of 100 showed {sorted(seen)} and is {state}")
    return "the low payment has settled"


run(scenario)
