#!/usr/bin/env python3
"""docs/integrate/offers.md: cancelling a matched offer "takes both sides", and "Lifting the hold withdraws the request." ledger.proto says that `CancelOffer`
"is safe to repeat", and the README that a fault "may cost time, but never a right answer".

bank-a runs `offers cancel` once on a matched offer. The request takes effect, and the connection breaks before the answer. The bank sees the request, withdraws it by
lifting the hold, and is told so. bank-b then asks to cancel, which alone only holds the trade. The command retries by itself, and files the withdrawn request
a second time. Both offers are cancelled for good.

The cause: `CancelOfferRequest` has no revision, so `cancel_offer` (client/src/offers.rs, and likewise in Python and Java) cannot tie its retries as `amend_once` does,
and `ChangeOffer::look` (participant/src/commands/offers.rs) makes the change afresh at any revision. Unlike a repeated hold, this cannot be undone.
With CONTROL=1 the connection does not break."""
import contextlib
import socket

from harness import *


class Path:
    """It passes TCP on. Answers take 0.4 s, and those under way are lost when it breaks."""

    def __init__(self, ip, target):
        self.listener, self.target, self.sockets, self.is_open = socket.create_server((ip, 0)), target, [], threading.Event()
        self.address = "%s:%d" % self.listener.getsockname()  # noqa: UP031
        self.is_open.set()
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            near, _ = self.listener.accept()
            self.is_open.wait()
            host, port = self.target.split(":")
            far = socket.create_connection((host, int(port)))
            self.sockets += near, far
            for way in (near, far, 0), (far, near, 0.4):
                threading.Thread(target=self.carry, args=way, daemon=True).start()

    def carry(self, source, sink, delay):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                time.sleep(delay)
                sink.sendall(data)

    def cut(self):
        self.is_open.clear()
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"instrument": "XS1", "quantity": 10, "currency": "EUR", "cash_amount": 995, "settle_by": FAR}
    ask = lambda party, path, **more: c.call(party, path, party=party, reference="R", **more)
    ask("bank-b", "make-offer", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms)
    ask("bank-a", "make-offer", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms)
    assert until(lambda: ask("bank-a", "offer")["state"] == ask("bank-b", "offer")["state"] == "STATE_PENDING", 10)

    path, profile = Path(c.ip, c.api_at["bank-a"][0]), c.dir + "/clients/job.toml"
    with open(c.dir + "/clients/bank-a.toml") as usual, open(profile, "w") as file:
        file.write(usual.read().replace(c.api_at["bank-a"][0], path.address))
    job = subprocess.Popen([BINARY, "offers", "cancel", "R", "--profile", profile], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        while job.poll() is None and not ask("bank-a", "offer")["cancel_requested"]:
            time.sleep(0.01)
        if not os.environ.get("CONTROL"):
            path.cut()
        assert ask("bank-a", "offer")["cancel_requested"]
        withdrawn = ask("bank-a", "amend-offer", hold="HOLD_OFF")
        assert withdrawn["cancel_requested"] is False, withdrawn
        theirs = ask("bank-b", "cancel-offer", min_offset=withdrawn["offset"])
        assert theirs["state"] == "STATE_PENDING", theirs
        path.is_open.set()
        job.communicate(timeout=70)
    finally:
        job.kill()
    if until(lambda: ask("bank-b", "offer")["state"] == "STATE_CANCELLED", 3):
        raise Broken("bank-a made one request to cancel, and withdrew it. The trade was then cancelled at bank-b's request")
    return "the request stays withdrawn"


run(scenario)
