#!/usr/bin/env python3
"""I46: "an instruction spends only what is left after all higher ones that are matched, due, in hours, not held or suspended". docs/integrate/dates.md:
when a suspension ends, "no lower one takes their funds meanwhile".

Under format 7 a bank has 100 EUR, and a normal and a low payment of 100 to a suspended party, beside 3,000 other open instructions. The ledger is
upgraded and the suspension is ended while the bank's node is down. When it is back, the low payment takes the cash. Format 7 kept the order.

Cause: the upgrade lists nothing under its bars, and leaves that to the scheduler's rescan. So `lift_bar` (crates/participant/src/core/bars.rs) finds an
empty list, and wakes only the high ones of `DORMANT`. The rescan then comes to the rows in the order of their deadlines.

CONTROL=1 has the node back before the suspension ends. STAY=1 leaves out the upgrade, for a run of format 7 alone."""
import os
import signal
import time

from desk import CONTROL, must, obstacles, open_book, soon
from harness import FAR, Broken, Cluster, leg, run, until
from releases import release


def scenario():
    def show(id):
        return c.call("bank-a", "instruction", party="bank-a", coordinator="bank-b", trade_id=id)

    with release(7):
        c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
        c.up()
        open_book(c, "bank-a", "bank-c", 3000, soon(7200))
        for id, priority, settle_by in ("normal", "PRIORITY_NORMAL", FAR), ("low", "PRIORITY_LOW", soon(3600)):
            terms = {"coordinator": "bank-b", "trade_id": id, "settle_by": settle_by}
            must(c, "bank-a", "instruct", party="bank-a", legs=[leg("bank-a", "bank-b", 100)], priority=priority, **terms)
            must(c, "bank-b", "instruct", party="bank-b", legs=[leg("bank-a", "bank-b", 100)], **terms)
            must(c, "bank-b", "coordinate", sides=["bank-a", "bank-b"], **terms)
        time.sleep(2)
        c.cli("govern", "suspend", "--party", "bank-b")
        time.sleep(2)
        c.fund("bank-a", 100)
        assert until(lambda: all(obstacles(show(it)) == ["KIND_SUSPENDED"] for it in ("normal", "low")), 10), show("low")
        time.sleep(2)
        c.kill(*list(c.processes), number=signal.SIGTERM)
    c.up()
    c.kill("bank-a", number=signal.SIGTERM)
    if not os.environ.get("STAY"):
        said = c.cli("govern", "upgrade", check=False)
        assert "is in force" in said, said
    if CONTROL:
        c.up("bank-a")
        time.sleep(3)
    c.cli("govern", "restore", "--party", "bank-b")
    if not CONTROL:
        c.up("bank-a")
    assert until(lambda: c.balance("bank-b") == 100, 30), [(show(it)["state"], obstacles(show(it)), len(show(it)["attempts"])) for it in ("normal", "low")]
    time.sleep(1)
    if show("low")["state"] == "STATE_SETTLED":
        raise Broken(f"once the suspension had ended, the low payment took the 100 EUR, and the normal one waits for {obstacles(show('normal'))}")
    return "the cash went to the normal payment"


run(scenario)
