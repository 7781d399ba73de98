#!/usr/bin/env python3
"""docs/integrate/clients.md: the client "never reads from before an offset that it has seen. To see what another node has told you, give its offset as `at_least`".

A Python client is told that its trade has committed. Its replica is then killed, and the twin lags by a second or two. The same client's `offset()` now gives an offset
before that commit. So `balances(exactly=client.offset())`, which is how a program reads several listings at one moment, lacks the client's own trade.

The cause: `GetOffset` takes no minimum, and no library checks its answer against what it has seen (`offset` in clients/python/harbourline/client.py and in
client/src/clock.rs, `Calls.isBehind` in Java), as they do for other such reads. With CONTROL=1 the twin does not lag."""
import contextlib
import socket

from harness import *

sys.path.insert(0, "clients/python")
from harbourline import Client, Leg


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
    c = Cluster({"central-bank": 2}, sequencers=4)
    uplink = Uplink(c, "central-bank-1")
    c.up()
    client = Client.from_profile(c.dir + "/clients/central-bank.toml")
    if not os.environ.get("CONTROL"):
        uplink.flows.clear()
    told = client.submit("t1", [Leg("central-bank", "central-bank", "EUR", 100, "issue")])
    assert told.status == "committed", told
    time.sleep(0.3)
    c.kill("central-bank")
    threading.Timer(2, uplink.flows.set).start()
    now = client.offset()
    held = sum(it.amount for it in client.balances("EUR", exactly=now))
    if now < told.offset:
        raise Broken(f"the client's offset went back by {int(told.offset - now)} us, and its balance there is {held} after an issue of 100")
    return "the client's offset does not go back"


run(scenario)
