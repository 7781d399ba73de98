#!/usr/bin/env python3
"""docs/integrate/api.md: "A grant never undoes a change that its caller had not seen. ... The libraries otherwise give the start of their call."

A bank's job runs `mandate grant --for 1h` while its line to the node stalls for a few seconds. Meanwhile the bank's desk revokes that
mandate, which is confirmed. When the line is back, the job's grant undoes the revocation, and the grantee takes the bank's cash.

Cause: with `--for`, `grant` in crates/harbourline/src/commands/trading/mandate.rs first reads the node's clock. That read is the one that
waits. The library's call begins only afterwards, so the age that it takes off `as_of` (the fix of 12110) is nothing.

With CONTROL=1 the line stalls just the same, and the command gives `--expires-at` in place of `--for`."""

import contextlib
import socket
import subprocess
import threading
import time

from harness import BINARY, FAR, Broken, Cluster, leg, outcome, run
from services import CONTROL, profile_via


def stalled_line(c: Cluster, target: str, flows: threading.Event) -> str:
    """It loses nothing, and carries nothing until `flows` is set."""
    listener, (host, port) = socket.create_server((c.ip, 0)), target.split(":")

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def accept() -> None:
        while flows.wait():
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in (near, far), (far, near):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"{c.ip}:{listener.getsockname()[1]}"


def scenario() -> str:
    c, flows = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4), threading.Event()
    c.up()
    c.fund("bank-a", 1000)
    c.grant("bank-a", "bank-b", "EUR")
    profile = profile_via(c, "bank-a", stalled_line(c, c.api_at["bank-a"][0], flows))
    term = ["--expires-at", str(FAR)] if CONTROL else ["--for", "1h"]
    words = [BINARY, "mandate", "grant", "bank-b", "EUR", "--limit", "1000", *term, "--profile", profile]
    job = c.processes["job"] = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    time.sleep(2.5)
    c.cli("mandate", "revoke", "bank-b", "--as", "bank-a")
    time.sleep(0.5)
    assert job.poll() is None, job.communicate()[0]
    flows.set()
    said = " ".join(job.communicate(timeout=60)[0].split())[:60]
    if outcome(c.submit("bank-b", "take", leg("bank-a", "bank-b", 1000))) == "COMMITTED":
        raise Broken(f"the grantee has taken 1000 EUR after the revocation. The job had begun 2.5 s before that, and said: {said}")
    return f"the revocation stands, and the job said: {said}"


run(scenario)
