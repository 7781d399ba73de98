#!/usr/bin/env python3
"""Promise C30: as the other script of this number, for a Java program that reads one page of 1,000 offers over narrow lines.

Cause: `Try.receive` gave a call up as soon as the probes favoured the twin, although they had only queued behind its answer."""

import contextlib
import os
import queue
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from harness import FAR, Broken, Cluster, run
from services import java

sys.path.insert(0, os.path.abspath("clients/python"))
from harbourline import Client

BYTES_PER_S, PACKET, QUEUE_SECONDS = 250_000, 2500, 0.6
JAVA = """import harbourline.*; import harbourline.v1.LedgerOuterClass.*;
public class Main { public static void main(String[] words) throws Exception {
  var client = Client.fromProfile(java.nio.file.Path.of(words[0]));
  try { System.out.println(client.listOffers(ListOffersRequest.newBuilder().setPageSize(1000).build()).findFirst().get().getOffersCount() + " offers"); }
  catch (ProblemException problem) { System.out.println(problem.code()); }
  System.exit(0);
}}"""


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
    words = java(c, JAVA, str(profile))
    lines = [NarrowLine(c, it) for it in c.api_at["bank-a"]]
    text = profile.read_text()
    for address, line in zip(c.api_at["bank-a"], lines, strict=True):
        text = text.replace(address, line.address)
    profile.write_text(text)
    said = subprocess.run(words, capture_output=True, text=True, check=True, timeout=300).stdout.strip()
    carried = sum(it.carried for it in lines) / 1e6
    if said != "1000 offers" or carried > 1:
        raise Broken(f"with both replicas well, one page of offers ended with {said} after {carried:.1f} MB")
    return f"{said} took {carried:.1f} MB"


run(scenario)
