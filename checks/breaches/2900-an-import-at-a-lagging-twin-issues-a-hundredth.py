#!/usr/bin/env python3
"""guarantees.md: "A fault may cost time, but never a right answer." import.md: the column `amount` is "the amount with the instrument's decimals, as people
write it", and "An import issues each position exactly once".

One replica of the issuer's node is cut off from the sequencers for a few seconds, while its twin is healthy. Governance gives EUR its 2 decimals, and that is
confirmed. The holder then consents to a position of 1500 EUR, which is 150,000 units, and the issuer imports the same file. The command says "Positions imported: 1"
and exits with 0, but has issued 1,500 units, which is 15.00 EUR. That is final, and the account now counts as used, so the file cannot be imported again.

The cause: `Positions::read` (harbourline/src/commands/trading/import/positions.rs) takes decimals and ISINs from `Client::look_up` (client/src/registry.rs), which
has the replica catch up only if a name is missing. Reference data can change, so a name that is there may be stale. `issuing::issue` does catch up, but only after
the amounts have been worked out. With CONTROL=1 the replica is not cut off."""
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
    c = Cluster({"central-bank": 2, "bank-a": 1}, sequencers=4)
    uplink = Uplink(c, "central-bank")
    c.up()
    file = c.root + "/positions.csv"
    with open(file, "w") as text:
        text.write("owner,instrument,amount\nbank-a,EUR,1500\n")
    if not os.environ.get("CONTROL"):
        uplink.flows.clear()
    c.cli("govern", "add-instrument", "EUR", "--kind", "cash", "--issuer", "central-bank", "--decimals", "2")
    assert c.call("bank-a", "registry", catch_up=True, instruments=["EUR"])["instruments"][0]["decimals"] == 2
    c.cli("import", file, "--consent", "--as", "bank-a")
    threading.Timer(3, uplink.flows.set).start()
    said = c.cli("import", file, "--as", "central-bank", check=False)
    uplink.flows.set()
    if "Positions imported" not in said:
        time.sleep(3)
        said = c.cli("import", file, "--as", "central-bank")
    held = c.balance("bank-a", at_least=int(c.call("bank-a", "registry", catch_up=True)["offset"]))
    if held != 150000:
        raise Broken(f"the import of 1500 EUR with 2 decimals said {said.strip()!r}, and issued {held} units in place of 150000")
    return "the position has the decimals that governance had confirmed"


run(scenario)
