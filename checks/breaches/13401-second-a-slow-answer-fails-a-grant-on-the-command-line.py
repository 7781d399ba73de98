#!/usr/bin/env python3
"""docs/integrate/api.md: a grant fails with `ID_CONFLICT` if its mandate has been changed or revoked after the start of its call.

Trigger: a user grants on the command line. When that has ended, the user grants again, over a line whose answers take 0.5 s for its first 1.5 s.
The second command fails with `ID_CONFLICT`, although nothing has followed its start.

Cause: `mandate grant` reads the node's clock once, and the answer's way back makes the command seem older than the first grant.

With CONTROL=1 the line is not slow."""

import contextlib
import socket
import threading
import time

from harness import Broken, Cluster, run
from services import CONTROL, profile_via


def line_that_is_slow_at_first(c: Cluster, target: str) -> str:
    listener, (host, port) = socket.create_server((c.ip, 0)), target.split(":")

    def carry(source: socket.socket, sink: socket.socket, slow_until: float) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if time.monotonic() < slow_until:
                    time.sleep(0.5)
                sink.sendall(data)

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in (near, far, 0), (far, near, 0 if CONTROL else time.monotonic() + 1.5):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"{c.ip}:{listener.getsockname()[1]}"


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    profile = profile_via(c, "bank-a", line_that_is_slow_at_first(c, c.api_at["bank-a"][0]))
    c.cli("mandate", "grant", "bank-b", "EUR", "--limit", "50", "--as", "bank-a")
    answer = c.cli("mandate", "grant", "bank-b", "EUR", "--limit", "4", "--profile", profile, check=False)
    if "ID_CONFLICT" in answer:
        raise Broken(f"the only other grant had ended before this one began, yet: {answer}")
    assert "Granted" in answer, answer
    return "both grants have taken effect"


run(scenario)
