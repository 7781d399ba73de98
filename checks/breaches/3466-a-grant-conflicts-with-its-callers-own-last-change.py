#!/usr/bin/env python3
"""docs/integrate/api.md: a grant fails with `ID_CONFLICT` if its mandate has been changed after `as_of`, for which "the node takes the moment at which the request
arrives". A program of the last release keeps working, and a pause "may cost time, but never a right answer". (N9, U1, E1)

One program revokes a mandate, has the answer, and then grants it afresh at the same replica, without `as_of`, as every client of format 5 does. Nobody else changes
anything. The replica's link to the sequencers gets 50 ms slower between the two calls. The grant gets `ID_CONFLICT`, "has been changed or revoked meanwhile".

The cause: `ChangeMandates::new` (participant/src/commands/mandates.rs) starts from `CallStart::default()`, and not from the offset that the node had read when the call
arrived, as amendments do. With CONTROL=1 the grant gives the revocation's offset as `as_of`."""
import contextlib
import socket

from harness import *

CONTROL = bool(os.environ.get("CONTROL"))


class Uplink:
    """Stands between one node and the sequencers. Unless it `flows`, what is sent either way takes 50 ms."""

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
            self.flows.wait(0.05)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    link, mandate = c.connect("bank-a"), {"grantee": "bank-b", "instruments": ["EUR"], "limit": 5, "expires_at": FAR}

    def change(**body):
        c.send(link, "bank-a", "set-mandates", dict(body, grantor="bank-a"))
        return json.load(link.getresponse())

    def conflicts(slows):
        uplink.flows.set()
        time.sleep(0.3 if slows else 0)
        revoked = change(revoke=[{"grantee": "bank-b"}])["offset"]
        if slows:
            uplink.flows.clear()
        return change(grant=[mandate], as_of=revoked if CONTROL else 0).get("error", {}).get("code") == "ID_CONFLICT"

    steady, slowed = sum(conflicts(False) for _ in range(200)), sum(conflicts(True) for _ in range(10))
    if steady or slowed:
        raise Broken(f"{steady} of 200 grants on a steady link, and {slowed} of 10 on one that slowed, conflicted with a revocation that had been answered before")
    return "all were granted"


run(scenario)
