#!/usr/bin/env python3
"""I47: "Within a rank the longest due goes first". docs/integrate/dates.md: when a suspension ends, "none of their own rank or a lower one takes their
funds meanwhile".

As 12654, but both payments are normal, and the later one has the earlier deadline. When the late member is back, the later payment takes the cash.

Cause: `wake_unlisted` (crates/participant/src/legacy/suspensions.rs) walks the book in the order of deadlines, and only low ones give way meanwhile.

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
        for id, priority, settle_by in ("earlier", "PRIORITY_NORMAL", FAR), ("later", "PRIORITY_NORMAL", soon(3600)):
            terms = {"coordinator": "bank-b", "trade_id": id, "settle_by": settle_by}
            must(c, "bank-a", "instruct", party="bank-a", legs=[leg("bank-a", "bank-b", 100)], priority=priority, **terms)
            must(c, "bank-b", "instruct", party="bank-b", legs=[leg("bank-a", "bank-b", 100)], **terms)
            must(c, "bank-b", "coordinate", sides=["bank-a", "bank-b"], **terms)
            time.sleep(2)
        c.cli("govern", "suspend", "--party", "bank-b")
        time.sleep(2)
        c.fund("bank-a", 100)
        assert until(lambda: all(obstacles(show(it)) == ["KIND_SUSPENDED"] for it in ("earlier", "later")), 10), show("later")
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
    assert until(lambda: c.balance("bank-b") == 100, 30), [(show(it)["state"], obstacles(show(it)), len(show(it)["attempts"])) for it in ("earlier", "later")]
    time.sleep(1)
    if show("later")["state"] == "STATE_SETTLED":
        raise Broken(f"once the suspension had ended, the later payment took the 100 EUR, and the earlier one waits for {obstacles(show('earlier'))}")
    return "the cash went to the earlier payment"


run(scenario)
