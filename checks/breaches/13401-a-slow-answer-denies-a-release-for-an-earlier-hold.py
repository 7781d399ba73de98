#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a release is denied "if the offer has been changed by other means since the message came, or perhaps a few milliseconds before".

Trigger: a bank's desk holds a sale through the API. A second after that was confirmed, the bank puts a release into its gateway's inbox. The line from the
node to the gateway stalls for 2.4 s from just before the hold, and loses nothing. The release is denied with "Another change has followed this request", although none has,
and the funded sale stays on hold.

Cause: `clock_of_arrivals` (crates/iso20022/src/requests/seen.rs) reads the node's clock once, and the answer's whole way back makes the file seem older. That
reckoning is stored for good. The libraries read again after a conflict, and the gateway's `amend` (requests/changes.rs) does not.

With CONTROL=1 the line does not stall."""

import contextlib
import os
import re
import socket
import threading
import time

from connectors import CONTROL, instruction, modification
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until
from services import profile_via

GAP_S, STALL_S = float(os.environ.get("GAP_S", "1")), float(os.environ.get("STALL_S", "1.4"))


def line(c: Cluster, target: str, flows_back: threading.Event) -> str:
    listener, (host, port) = socket.create_server((c.ip, 0)), target.split(":")

    def carry(source: socket.socket, sink: socket.socket, is_back: bool) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if is_back:
                    flows_back.wait()
                sink.sendall(data)

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in (near, far, False), (far, near, True):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"{c.ip}:{listener.getsockname()[1]}"


def scenario() -> str:
    c, flows_back = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4), threading.Event()
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    flows_back.set()
    gateway = Gateway(c, "bank-a", "--profile", profile_via(c, "bank-a", line(c, c.api_at["bank-a"][0], flows_back)), "--accept-gaps")

    def sale() -> dict:
        return c.call("bank-a", "offer", party="bank-a", reference="S-1")

    gateway.put(instruction("S-1", "bank-a", "bank-b", "DELI", 100))
    assert until(lambda: gateway.got("sese.024"), 20), gateway.log()
    time.sleep(2)
    if not CONTROL:
        flows_back.clear()
    assert c.call("bank-a", "amend-offer", party="bank-a", reference="S-1", hold="HOLD_ON")["hold"]
    time.sleep(GAP_S)
    gateway.put(modification("S-1", "bank-a", False))
    time.sleep(STALL_S)
    flows_back.set()
    assert until(lambda: gateway.got("sese.031"), 20), gateway.log()
    terms = {"party": "bank-b", "reference": "P-1", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1"}
    c.call("bank-b", "make-offer", quantity=100, settle_by=FAR, **terms)
    if not until(lambda: sale()["state"] == "STATE_SETTLED", 5):
        why = re.findall("<AddtlRsnInf>(.*?)<", gateway.got("sese.031")[-1])
        raise Broken(f"the only hold was confirmed {GAP_S} s before the release came, yet that was answered {why}, and the funded sale is still on hold")
    return "the release has taken effect"


run(scenario)
