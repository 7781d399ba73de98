#!/usr/bin/env python3
"""docs/integrate/api.md: "The libraries move to the other endpoint when one is dead, frozen or much slower". README: cutting a node off "may cost time".

bank-a's first replica is cut off from the sequencers, and reports that it is not ready. Its twin is well, and `instruct` moves over to it. The user then cancels that
instruction with `--min-offset`, as the command's help advises. The command waits at the first replica for its whole timeout, never tries the twin, and says that
trying again can help. Every further run does the same, and the payment settles. `balances` fails likewise with that option.

The cause: `reach_minimum` (participant-node/src/shared.rs) waits without end, although the calls that wait for the log give up after 3 s of standstill. The Rust library
moves on only if pings go unanswered, or once the whole call has timed out (`within_bounds` in client/src/client.rs), and each command starts at the first endpoint.
With CONTROL=1 that replica is dead instead."""
import contextlib
import socket

from harness import *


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
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    c.fund("bank-a", 100)
    c.kill("bank-a") if os.environ.get("CONTROL") else uplink.flows.clear()
    assert until(lambda: not c.health("bank-a")["ready"], 20)
    terms = "--id", "t1", "--settle-within", "1h"
    given = json.loads(c.cli("instruct", "--as", "bank-a", "--coordinator", "bank-b", *terms, "100 EUR from bank-a to bank-b", "--json"))
    for _ in range(2):
        said = c.cli("instructions", "cancel", "t1", "--coordinator", "bank-b", "--min-offset", str(given["offset"]), "--timeout", "25s", "--as", "bank-a", check=False)
        if "is cancelled" in said:
            return "the command moves to the twin"
    c.cli("instruct", "--as", "bank-b", "--coordinator", "bank-b", *terms, "100 EUR from bank-a to bank-b")
    c.cli("coordinate", "--as", "bank-b", *terms, "bank-a", "bank-b")
    assert until(lambda: c.shows("bank-b", "bank-b", "t1") == "COMMITTED", 15), "the twin is not well"
    raise Broken("two cancellations failed although the twin is well, and the payment settled: " + said[:70])


run(scenario)
