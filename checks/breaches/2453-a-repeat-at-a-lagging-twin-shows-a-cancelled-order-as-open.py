#!/usr/bin/env python3
"""docs/integrate/clients.md: "The client moves to the node's other replica when one fails or is much slower, and never reads from before an offset that it has
seen." offers.md: "`MakeOffer` is safe to repeat at either replica, and answers with the offer as it stands."

One Python client makes an offer and cancels it, and is told that it is cancelled, which is final. Its replica is then killed, and the twin lags by a second or two.
The same client repeats `make_offer`, and is told that the offer is open, as of an offset before the cancellation that it has seen. A program that places an offer
again in this way believes that it stands.

The cause: `MakeOffer::step` (participant/src/commands/offers.rs) answers a repeat from whatever the replica has read, with no read barrier. The request has no
`min_offset`, and no library compares the answer's offset with the highest that it has seen (`_persist` in the Python client, `accept_offer` in client/src/offers.rs,
`Calls.isBehind` in Java). With CONTROL=1 the twin does not lag."""
import contextlib
import socket

from harness import *

sys.path.insert(0, "clients/python")
from harbourline import Client


class Uplink:
    """Stands between one node and the sequencers. While it is stalled, what is sent either way is delayed, and nothing is lost."""

    def __init__(self, c, node):
        self.flows, path = threading.Event(), f"{c.dir}/nodes/{node}/node.toml"
        self.flows.set()
        text = open(path).read()  # noqa: SIM115
        for address in json.loads(re.search(r"^sequencers = (.*)", text, re.M).group(1)):
            listener = socket.create_server((c.ip, 0))
            text = text.replace(f'"{address}"', '"%s:%d"' % listener.getsockname())  # noqa: UP031
            self.spawn(self.accept, listener, (c.ip, int(address.split(":")[1])))
        open(path, "w").write(text)  # noqa: SIM115

    def spawn(self, work, *arguments):
        def quietly():
            with contextlib.suppress(OSError):
                work(*arguments)

        threading.Thread(target=quietly, daemon=True).start()

    def accept(self, listener, target):
        while True:
            near = listener.accept()[0]
            try:
                far = socket.create_connection(target)
            except OSError:
                near.close()
                continue
            self.spawn(self.copy, near, far), self.spawn(self.copy, far, near)

    def copy(self, source, sink):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            self.flows.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a-1")
    c.up()
    client = Client.from_profile(c.dir + "/clients/bank-a.toml")
    make = lambda: client.make_offer("P", "receive", "bank-b", "XS1", 10, currency="EUR", cash_amount=995, settle_by=FAR)
    assert "error" not in c.call("bank-a", "offer", 1, party="bank-a", reference="P", min_offset=make().offset)
    if not os.environ.get("CONTROL"):
        uplink.flows.clear()
    cancelled = client.cancel_offer("P")
    assert cancelled.state == "cancelled", cancelled
    time.sleep(0.3)
    c.kill("bank-a")
    threading.Timer(2, uplink.flows.set).start()
    again = make()
    if again.state != "cancelled":
        raise Broken(f"the client was told that its offer is cancelled, and then that it is {again.state}, as of {int(cancelled.offset - again.offset)} us earlier")
    return "the repeat shows the offer as cancelled"


run(scenario)
