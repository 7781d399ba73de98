#!/usr/bin/env python3
"""docs/operate/recovery.md: "Old disks are noticed if a surviving replica, the object store or a member knows of a later commit", and the
sequencers then halt before anything new commits. (N180, L4)

The sequencers, the issuer and bank-a lose their way to the object store. Soon their disks are copied. bank-a pays all its cash to
bank-b, which backs that up. All die, the copies are put back, and bank-b loses its disk. Everything is started, and all reach the store,
bank-b by a slow link, without which it is a race. Its backup there has the payment. Yet the old disks go on, and the cash is paid again. Format 5 stays halted.

Cause: since the fix of 2358, `hear_the_members` (crates/sequencer/src/replica/disaster/audit.rs) lets others speak for a node with an empty disk
as soon as that has connected, which it does to ask for its keys (`announced_keys`), before it has looked at its backup.

With CONTROL=1 bank-b keeps its disk. With TWIN=1 it has a twin, whose disk is put back with the others."""
import os
import shutil
import signal
import socket
import threading
import time

from harness import Broken, Cluster, leg, outcome, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
TWINS = ["bank-b-1"] if os.environ.get("TWIN") == "1" else []


class Relay:
    """Some nodes' way to the object store."""

    def __init__(self, c: Cluster, nodes: list[str]) -> None:
        self.target, self.is_cut, self.delay = c.setting("nodes/objects-0/node.toml", "listen"), False, 0.0
        self.listener = socket.create_server((c.ip, 0))
        for node in nodes:
            with open(f"{c.dir}/nodes/{node}/node.toml") as file:
                text = file.read().replace(self.target, f"{c.ip}:{self.listener.getsockname()[1]}")
            with open(file.name, "w") as file:
                file.write(text)
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        host, port = self.target.split(":")
        while True:
            near, far = self.listener.accept()[0], socket.create_connection((host, int(port)))
            for ends in (near, far), (far, near):
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            while (data := source.recv(1 << 20)) and not self.is_cut:
                time.sleep(self.delay)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass
        source.close()


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1 + len(TWINS)}, "backup_interval_ms = 500", object_server=True, sequencers=4)
    site = [*SEQUENCERS, "central-bank", "bank-a", *TWINS]
    sites_way, bank_bs_way = Relay(c, site), Relay(c, ["bank-b"])
    c.up("objects-0")
    others = [node for node in c.nodes if node != "objects-0"]
    c.up(*others)
    c.fund("bank-a", 1000)
    c.grant("bank-b", "bank-a", "EUR")
    c.grant("central-bank", "bank-a", "EUR")
    time.sleep(2)
    sites_way.is_cut = True
    time.sleep(6)
    c.send_signal(signal.SIGSTOP, *site)
    for node in site:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}", ignore=shutil.ignore_patterns("reserve*"))
    c.send_signal(signal.SIGCONT, *site)
    time.sleep(3)
    assert until(lambda: all(c.health(node)["ready"] for node in others), 30)
    paid_at = c.settle("bank-a", "first", leg("bank-a", "bank-b", 1000))
    assert until(lambda: int(c.health("bank-b").get("backed_up") or 0) >= paid_at, 20), c.health("bank-b")
    c.kill(*others)
    c.wipe(*site)
    for node in site:
        os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
    if os.environ.get("CONTROL") != "1":
        c.wipe("bank-b")
    sites_way.is_cut, bank_bs_way.delay = False, 0.1
    c.start(*others)
    if not until(lambda: all(c.health(node)["ready"] for node in site), 25):
        return f"the old disks did not go on: {c.health(SEQUENCERS[0])['waiting_for']}"
    if outcome(c.submit("bank-a", "second", leg("bank-a", "central-bank", 1000))) == "COMMITTED":
        raise Broken("bank-a's only 1,000 were paid to bank-b, whose backup has that, and then again to another")
    return "the cash was not paid twice"


run(scenario)
