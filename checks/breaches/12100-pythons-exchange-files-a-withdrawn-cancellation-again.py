#!/usr/bin/env python3
"""docs/integrate/clients.md: Python's `exchange` retries each change "as if it had been made alone". docs/integrate/offers.md: cancelling
a matched offer "takes both sides", and "Lifting the hold withdraws the request."

bank-a asks once to cancel a matched offer, with `exchange([{"cancel_offer": ...}])`, which is the example in that method's own help. The
request takes effect, and the connection breaks before the answer. The bank withdraws the request, and is told so. bank-b then asks to
cancel, which alone only holds the trade. The library retries by itself, and files the withdrawn request again. Both offers are cancelled
for good. In the same way, its retry of a hold undoes a release that was confirmed meanwhile.

Cause: `Client.exchange` in clients/python/harbourline/client.py sends the caller's JSON as it is, and retries it with an empty `change_id`,
which makes every send a new change. `cancel_offer` and `amend_offer` give one, and so does Java's `exchange`. The fix of 2452 left it out.

With CONTROL=1 the same connection breaks under `cancel_offer`, the call that is made alone."""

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
    alone, listed = (client.cancel_offer, "R"), (client.exchange, [{"cancel_offer": {"party": "bank-a", "reference": "R"}}])
    method, argument = alone if CONTROL else listed
    job = threading.Thread(target=method, args=(argument,), daemon=True)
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
