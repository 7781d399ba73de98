#!/usr/bin/env python3
"""docs/integrate/clients.md: Python's `exchange` retries each change "as if it had been made alone".

As 12100, with the call named `cancelOffer`, which is protobuf's usual JSON and which the node takes. The answer is lost, and the bank
withdraws its request. The library's retry files it again, and the trade is cancelled for good.

Cause: `TAKE_AN_ID` in clients/python/harbourline/client.py has only the names with underscores, so `_with_id` gives this call no id.

With CONTROL=1 the call is named `cancel_offer`."""

import contextlib
import os
import socket
import sys
import threading
import time

from harness import FAR, Broken, Cluster, run, until
from services import CONTROL, profile_via

sys.path.insert(0, os.path.abspath("clients/python"))
from harbourline import Client


class Path:
    """It passes TCP on. Answers take 0.4 s, and those under way are lost when it breaks."""

    def __init__(self, ip: str, target: str) -> None:
        self.listener, self.target, self.sockets, self.is_open = socket.create_server((ip, 0)), target, [], threading.Event()
        self.address = f"{ip}:{self.listener.getsockname()[1]}"
        self.is_open.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, _ = self.listener.accept()
            self.is_open.wait()
            host, port = self.target.split(":")
            far = socket.create_connection((host, int(port)))
            self.sockets += near, far
            for way in (near, far, 0), (far, near, 0.4):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, delay: float) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(delay)
                sink.sendall(data)

    def cut(self) -> None:
        self.is_open.clear()
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"instrument": "XS1", "quantity": 10, "currency": "EUR", "cash_amount": 995, "settle_by": FAR}

    def ask(party: str, path: str, **more):
        return c.call(party, path, party=party, reference="R", **more)

    ask("bank-b", "make-offer", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms)
    ask("bank-a", "make-offer", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms)
    assert until(lambda: ask("bank-a", "offer")["state"] == ask("bank-b", "offer")["state"] == "STATE_PENDING", 10)

    path = Path(c.ip, c.api_at["bank-a"][0])
    client = Client.from_profile(profile_via(c, "bank-a", path.address))
    calls = [{"cancel_offer" if CONTROL else "cancelOffer": {"party": "bank-a", "reference": "R"}}]
    job = threading.Thread(target=client.exchange, args=(calls,), daemon=True)
    job.start()
    while job.is_alive() and not ask("bank-a", "offer")["cancel_requested"]:
        time.sleep(0.01)
    path.cut()
    assert job.is_alive()
    withdrawn = ask("bank-a", "amend-offer", hold="HOLD_OFF")
    assert withdrawn["cancel_requested"] is False, withdrawn
    theirs = ask("bank-b", "cancel-offer", min_offset=withdrawn["offset"])
    assert theirs["state"] == "STATE_PENDING", theirs
    path.is_open.set()
    job.join(60)
    assert not job.is_alive()
    if until(lambda: ask("bank-b", "offer")["state"] == "STATE_CANCELLED", 3):
        raise Broken("bank-a made one request to cancel, and withdrew it. The trade was then cancelled at bank-b's request")
    return "the request stays withdrawn"


run(scenario)
