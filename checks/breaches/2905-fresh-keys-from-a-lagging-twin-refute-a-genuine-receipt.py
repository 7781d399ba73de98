#!/usr/bin/env python3
"""receipts.md: `verify` "exits with 1 unless it is genuine", and of the public keys, "Fetch the file afresh before you rely on a receipt, since an old one knows neither
of later rotations nor of commits that were given up". guarantees.md: "A fault may cost time, but never a right answer."

One replica of the node that an auditor trusts is cut off from the sequencers, while its twin is healthy. Governance rotates bank-a's keys, and bank-a then exports a
receipt of a new trade. The auditor fetches the public keys afresh, and gets the old ones from the replica that lags, with no error and no offset to show that.
`verify` then calls the genuine receipt false. The same goes for a receipt that names a new party or instrument, for as long as the replica is cut off.

The cause: `get_public_keys` (participant-node/src/service/consortium.rs) answers from whatever the replica has read. Unlike `get_calendar` it does not catch up, and
the request has neither `min_offset` nor `catch_up`. With CONTROL=1 the replica is not cut off."""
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
    c = Cluster({"central-bank": 1, "bank-a": 1, "auditor": 2}, sequencers=4)
    uplink = Uplink(c, "auditor")
    c.up()
    if not os.environ.get("CONTROL"):
        uplink.flows.clear()
    c.cli("govern", "rotate-keys", "bank-a")
    offset = c.fund("bank-a", 700)
    with open(c.root + "/receipt.json", "w") as receipt:
        json.dump(c.call("bank-a", "receipt", party="bank-a", submitter="central-bank", trade_id="fund-bank-a", min_offset=offset), receipt)
    threading.Timer(3, uplink.flows.set).start()
    with open(c.root + "/keys.json", "w") as keys:
        keys.write(c.cli("public-keys", "--as", "auditor"))
    said = c.cli("verify", receipt.name, "--keys", keys.name, check=False)
    if not said.startswith("Verified"):
        raise Broken("with keys that were fetched after it, a genuine receipt gets " + said.splitlines()[0])
    return "keys that were fetched afresh verify the receipt"


run(scenario)
