"""A ledger that is paid on throughout, and the loss of one of its sites. $SEQUENCERS is the count of sequencers: 4, or else 6."""

import http.client
import json
import os
import random
import threading
import time

from harness import Broken, Cluster, leg, outcome, until

COUNT = int(os.environ.get("SEQUENCERS", "4"))
CONTROL = bool(os.environ.get("CONTROL"))


def cluster() -> Cluster:
    """It has yet to be started. `small-bank` trades with nobody."""
    return Cluster({"central-bank": 2, "bank-a": 1, "bank-b": 1, "small-bank": 1}, object_server=True, sequencers=COUNT)


def sequencers(c: Cluster) -> list[str]:
    """Those that run, the leader first."""
    running = [node for node in c.processes if node.startswith("sequencer")]
    assert until(lambda: any(c.health(node).get("leader") for node in running), 10), "there is no leader"
    return sorted(running, key=lambda node: not c.health(node).get("leader"))


def waits(c: Cluster) -> str:
    said = (c.health(node)["waiting_for"] or "" for node in c.processes if node.startswith("sequencer"))
    return max(said, key=len)


class Payments:
    """Starts the nodes that are not running yet. Four clients then pay from bank-a to bank-b, and note when each payment commits."""

    def __init__(self, c: Cluster) -> None:
        self.c = c
        self.commits: list[float] = []
        c.up(*[node for node in c.nodes if node not in c.processes])
        c.fund("bank-a", 10**9)
        c.grant("bank-b", "bank-a", "EUR")
        for _ in range(4):
            threading.Thread(target=self.pay, daemon=True).start()
        assert self.flow_within(10), "no payment commits even before the fault"

    def pay(self) -> None:
        while True:
            try:
                link = self.c.connect("bank-a")
                trade = {"submitter": "bank-a", "trade_id": f"t{random.getrandbits(64):x}", "legs": [leg("bank-a", "bank-b", 1)], "wait": True}
                self.c.send(link, "bank-a", "submit", trade)
                if outcome(json.load(link.getresponse())) == "COMMITTED":
                    self.commits.append(time.time())
                link.close()
            except (OSError, ValueError, http.client.HTTPException):
                pass
            time.sleep(0.05)

    def flow_within(self, seconds: float) -> bool:
        before = len(self.commits)
        return until(lambda: len(self.commits) > before + 12, seconds)

    def must_flow_within(self, seconds: float, after: str) -> None:
        if not self.flow_within(seconds):
            raise Broken(f"nothing commits {seconds} s after {after}. The sequencers wait for {waits(self.c)}")

    def lose_a_site(self, *more: str) -> None:
        """It had the leader, a second sequencer if there are six, a mediator, one of the cash issuer's replicas, and `more`."""
        running = sequencers(self.c)
        self.c.kill(*running[: (len(running) - 1) // 2], "mediator-0", "central-bank", *more)
        time.sleep(5)
        assert self.flow_within(5), "the loss of the site alone stopped the ledger"
