#!/usr/bin/env python3
"""Promise C30, and docs/integrate/api.md: "The libraries move to the other endpoint when one is dead, frozen, cut off or much slower".

bank-a's nearer replica loses its way to the leader alone, and still reads the log from a follower. It reports that it is not ready, and
refuses every change. Its twin is well, and 60 ms away. For as long as that lasts, the client goes back to the nearer one again and again, and
a payment that it makes there takes many times as long.

Cause: probes go by `lag_ms`, and `Shared::lag` in crates/participant-node/src/shared.rs grows only if the node reads nothing. `GetOffset`
does not say that the node has lost touch, so to the rule in all three libraries this replica is the better one.

With CONTROL=1 the replica is cut off from all sequencers."""

import socket
import time

from cuts_clients import Python
from harness import Broken, Cluster, run, until
from services import CONTROL, Line, write
from uplink import Uplink


class Wall(Uplink):
    """It can stall the way to single sequencers."""

    stalled: tuple[int, ...] = ()

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        ports = source.getpeername()[1], sink.getpeername()[1]
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            while any(it in self.stalled for it in ports):
                time.sleep(0.05)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    with open(c.root + "/consortium.toml") as file:
        ports = [int(line.split(":")[1].strip('"\n')) for line in file if line.startswith("address")]
    wall = Wall(c, "bank-a")
    c.up()
    c.fund("bank-a", 10**6)
    c.grant("bank-b", "bank-a", "EUR")
    with open(profile := c.dir + "/clients/bank-a.toml") as file:
        text = file.read()
    write(profile, text.replace(c.api_at["bank-a"][1], Line(c, c.api_at["bank-a"][1], 0.06).address))
    payer = Python(c)
    time.sleep(3)
    wall.stalled = tuple(port for n, port in enumerate(ports) if CONTROL or c.health(f"sequencer-{n}")["leader"])
    assert until(lambda: not c.health("bank-a")["ready"], 10)
    time.sleep(5)
    read = c.call("bank-a", "offset")
    assert (int(read["now"]) - int(read["offset"]) < 350_000 and c.health("bank-a")["lag_ms"] < 100) or CONTROL, "the replica does not read on"
    since = time.time()
    time.sleep(15)
    payer.over.set()
    time.sleep(3)
    assert c.health("bank-a-1")["ready"] and not c.health("bank-a")["ready"]
    waits = [took for began, took, _ in payer.payments() if began > since]
    slow = sum(it > 0.3 for it in waits)
    said = f"from 5 s after the replica said that it is not ready, {slow} of {len(waits)} payments took over 0.3 s, and the slowest {max(waits):.1f} s"
    if slow > len(waits) / 15:
        raise Broken(said)
    return said


run(scenario)
