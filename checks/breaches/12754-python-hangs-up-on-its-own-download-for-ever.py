#!/usr/bin/env python3
"""Promise C30, and docs/integrate/clients.md: the client moves to the twin "when one fails, is cut off or is much slower".

Nothing fails. A Python program has a line of 2 Mbit/s to each of its node's two sites, with 0.6 s of queue. It reads one page of 1,000 offers,
which takes about 5 s. The library hangs up on each replica in turn, and never gets the page. The library of format 7 gets it.

Cause: the probes queue behind the program's own download, and go unanswered for 0.25 s. Since the fix of 10904, half a second of that is
"stuck", and `Selection._hang_up` in clients/python/harbourline/selection.py breaks the call, although its bytes are flowing. The repeat then
fills the twin's line. The Rust library hangs up only on a replica that answers its probes, for this very reason.

With CONTROL=1 the lines are the same, and the profile lists one replica."""

import contextlib
import os
import queue
import socket
import sys
import threading
import time
from datetime import timedelta
from pathlib import Path

from harness import FAR, Broken, Cluster, run
from services import CONTROL

sys.path.insert(0, os.path.abspath("clients/python"))
from harbourline import Client, Problem

BYTES_PER_S, PACKET, QUEUE_SECONDS = 250_000, 2500, 0.6


class NarrowLine:
    """What a replica sends on any connection waits in one queue, as at a router. Nothing is lost."""

    def __init__(self, c: Cluster, target: str) -> None:
        self.listener, self.target, self.carried = socket.create_server((c.ip, 0)), (c.ip, int(target.split(":")[1])), 0
        self.address, self.waiting = f"{c.ip}:{self.listener.getsockname()[1]}", queue.Queue(int(QUEUE_SECONDS * BYTES_PER_S / PACKET))
        for work in self.accept, self.drain:
            threading.Thread(target=work, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, far = self.listener.accept()[0], socket.socket()
            far.connect_ex(self.target)
            near.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for way in (near, far, far.sendall), (far, near, lambda data, near=near: self.waiting.put((near, data))):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source: socket.socket, sink: socket.socket, send) -> None:
        with contextlib.suppress(OSError):
            while source.fileno() >= 0 and (data := source.recv(PACKET)):
                send(data)
        if send == sink.sendall:
            sink.close()

    def drain(self) -> None:
        while True:
            sink, data = self.waiting.get()
            time.sleep(len(data) / BYTES_PER_S)
            self.carried += len(data)
            with contextlib.suppress(OSError):
                sink.sendall(data)


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    c.up()
    profile = Path(c.dir, "clients/bank-a.toml")
    terms = {"party": "bank-a", "direction": "DIRECTION_DELIVER", "counterparty": "bank-b", "instrument": "XS1", "settle_by": FAR}
    calls = [{"make_offer": dict(terms, reference=f"R{n}", quantity=n + 1, note=os.urandom(60).hex())} for n in range(1000)]
    assert all(isinstance(it, dict) for it in Client.from_profile(profile).exchange(calls))
    time.sleep(3)
    lines = [NarrowLine(c, it) for it in c.api_at["bank-a"][: 1 if CONTROL else 2]]
    urls, token = [f"https://{it.address}" for it in lines], c.setting("clients/bank-a.toml", "token")
    client, began = Client("bank-a", urls, c.dir + "/clients/authority.pem", token, patience=timedelta(seconds=40)), time.time()

    def cost() -> str:
        return f"{time.time() - began:.0f} s and {sum(it.carried for it in lines) / 1e6:.1f} MB"

    try:
        page = client.call("/v1/offers", party="bank-a", page_size=1000)
    except Problem as problem:
        assert c.health("bank-a")["ready"] and c.health("bank-a-1")["ready"]
        raise Broken(f"with both replicas well, one page of offers failed with {problem.code} after {cost()}") from None
    return f"{len(page['offers'])} offers took {cost()}"


run(scenario)
