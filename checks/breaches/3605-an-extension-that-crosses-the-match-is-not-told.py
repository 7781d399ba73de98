#!/usr/bin/env python3
"""docs/integrate/dates.md, Amending: "To extend a trade, every side and the coordinator extend theirs before the old one passes". offers.md: "Of two matched
offers, the earlier time counts." Killing a node may cost only time. (I42, I3, N63, U1)

bank-a offers bonds with a day's time. bank-b makes the matching offer with 12 s, and at once extends it to a day, which is confirmed. Its machine then fails,
and is back after the 12 s. Both offers have expired, although both show a `settle_by` of tomorrow. A load showed the same with no fault, 0.15 s before a deadline.

The cause is what is left of 2307: `offer_change` in snapshot/submissions/offers.rs takes the allegement along only if its snapshot shows the offer bound and
owing no advice. Here the binding allegement, with the old time, is still on its way. The new time follows in a message of its own, after the call is answered.
With CONTROL=1 bank-b waits for the match before it extends, and fails just as soon afterwards."""
import contextlib
import queue
import socket

from harness import *

CONTROL = bool(os.environ.get("CONTROL"))


class Link:
    """It carries a node's bytes to the sequencers and back, each way with a delay. Those under way are lost when it breaks."""

    def __init__(self, c, node, delay):
        self.delay, self.sockets, path = delay, [], f"{c.dir}/nodes/{node}/node.toml"
        with open(path) as file:
            text = file.read()
        for target in json.loads(re.search(r"(?m)^sequencers = (.*)", text).group(1)):
            listener = socket.create_server((c.ip, 0))
            text = text.replace(target, f"{c.ip}:{listener.getsockname()[1]}")
            threading.Thread(target=self.accept, args=(listener, target.split(":")), daemon=True).start()
        with open(path, "w") as file:
            file.write(text)

    def accept(self, listener, target):
        while True:
            near, _ = listener.accept()
            try:
                far = socket.create_connection((target[0], int(target[1])))
            except OSError:
                near.close()
                continue
            self.sockets += near, far
            for source, sink in (near, far), (far, near):
                under_way = queue.Queue()
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.take, args=(source, under_way), daemon=True).start()
                threading.Thread(target=self.give, args=(under_way, sink), daemon=True).start()

    def take(self, source, under_way):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                under_way.put((time.time() + self.delay, data))
        under_way.put(None)

    def give(self, under_way, sink):
        with contextlib.suppress(OSError):
            for due, data in iter(under_way.get, None):
                time.sleep(max(0, due - time.time()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def cut(self):
        while self.sockets:
            with contextlib.suppress(OSError):
                self.sockets.pop().shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    link = Link(c, "bank-b", 0.1)
    c.up()
    terms, sale, purchase = {"instrument": "XS1", "quantity": 100}, {"party": "bank-a", "reference": "S1"}, {"party": "bank-b", "reference": "P1"}
    assert "error" not in c.call("bank-a", "make-offer", counterparty="bank-b", direction="DIRECTION_DELIVER", settle_by=FAR, **sale, **terms)
    time.sleep(2)
    first = time.time() + 12
    assert "error" not in c.call("bank-b", "make-offer", counterparty="bank-a", direction="DIRECTION_RECEIVE", settle_by=int(first * 1e6), **purchase, **terms)
    time.sleep(2 if CONTROL else 0)
    assert int(c.call("bank-b", "amend-offer", settle_by=FAR, **purchase)["settle_by"]) == FAR
    link.cut()
    c.kill("bank-b")
    time.sleep(first + 1 - time.time())
    c.up("bank-b")
    c.fund("bank-a", 100, "XS1", "registrar")
    if not until(lambda: c.balance("bank-b", "XS1") == 100, 10):
        shown = [c.call(it["party"], "offer", **it) for it in (sale, purchase)]
        assert all(int(it["settle_by"]) == FAR for it in shown) and shown[0]["state"] == "STATE_EXPIRED", shown
        raise Broken(f"both offers have until tomorrow, and are {shown[0]['state']} and {shown[1]['state']}")
    return "the extended trade settled"


run(scenario)
