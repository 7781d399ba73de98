"""A job grants and releases while its line is down. A desk then revokes and holds, and the line comes back."""

import contextlib
import os
import socket
import sys
import threading
import time

from harness import FAR, Broken, Cluster, leg, outcome, until
from services import CONTROL, profile_via

sys.path.insert(0, os.path.abspath("clients/python"))
from harbourline import Client, Problem


def open_line(address: tuple[str, int], target: str) -> None:
    listener, (host, port) = socket.create_server(address), target.split(":")

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection((host, int(port)))
            for way in (near, far), (far, near):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()


def changes_beside_a_waiting_job(after_s: float) -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.fund("bank-a", 10, "XS1", "registrar")
    c.grant("bank-a", "bank-b", "EUR")
    terms = {"reference": "R", "instrument": "XS1", "quantity": 10, "settle_by": FAR, "hold": True}
    c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_DELIVER", counterparty="bank-b", **terms)
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_RECEIVE", counterparty="bank-a", **terms)

    def sale() -> str:
        return c.call("bank-a", "offer", party="bank-a", reference="R")["state"]

    def quietly(call) -> None:
        with contextlib.suppress(Problem):
            call()

    assert until(lambda: sale() == "STATE_PENDING", 10)
    job, desk = Client.from_profile(profile_via(c, "bank-a", c.ip + ":8443")), Client.from_profile(c.dir + "/clients/bank-a.toml")
    if CONTROL:
        open_line((c.ip, 8443), c.api_at["bank-a"][0])
    calls = lambda: job.grant("bank-b", ["EUR"], limit=1000), lambda: job.amend_offer("R", hold=False)
    threads = [threading.Thread(target=quietly, args=(it,), daemon=True) for it in calls]
    for it in threads:
        it.start()
    time.sleep(after_s)
    desk.revoke("bank-b")
    assert desk.amend_offer("R", hold=True).hold and not desk.mandates("bank-b")
    time.sleep(1)
    if not CONTROL:
        open_line((c.ip, 8443), c.api_at["bank-a"][0])
    for it in threads:
        it.join(60)
    c.cli("offers", "amend", "R", "--release", "--as", "bank-b")
    wrong = ["the grantee has taken 1000 EUR after the revocation"] * (outcome(c.submit("bank-b", "take", leg("bank-a", "bank-b", 1000))) == "COMMITTED")
    wrong += ["the sale has settled after the hold"] * until(lambda: sale() == "STATE_SETTLED", 3)
    if wrong:
        raise Broken(", and ".join(wrong) + f". The job's calls had begun {after_s} s before the desk's")
    return "the revocation and the hold stand"
