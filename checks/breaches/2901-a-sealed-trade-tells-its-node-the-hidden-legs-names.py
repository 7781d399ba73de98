#!/usr/bin/env python3
"""protocol.md, "Three ways in": of a sealed trade, the submitter's node sees "the header and its own legs". "Who sees what": a participant never sees "other legs".

The directory has 12,000 instruments. A broker's application seals a trade in which bank-a delivers one of them to bank-b, so the broker's node hosts no stakeholder
of that leg. Just before the sealed trade, the client sends that node the leg's sender, receiver and instrument in the clear, as a look-up of exactly those names.
So whoever runs the node learns who trades what with whom, which is what sealing is there to hide. The command line does so for every such trade. Format 4 fetched
the whole directory, and SECURITY.md does not list this.

The cause: `Client::with_names_of` (client/src/registry.rs) sends `NameQuery::of(trade)` to the submitter's node as soon as one name is not on the first page of
10,000. That has the names of every leg, in the legs' order. With CONTROL=1 the directory has 3,000 instruments."""
import asyncio
import glob
import socket

from harness import *


class Tap:
    """Records what a node's API is sent. It has nothing but that node's own key, so it knows what the node's operator can."""

    def __init__(self, c, node):
        self.received, self.target = bytearray(), c.api_at[node][0].split(":")
        [key] = glob.glob(f"{c.dir}/nodes/{node}/**/api.key", recursive=True)
        self.near, self.far = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), ssl.create_default_context(cafile=c.dir + "/clients/authority.pem")
        self.near.load_cert_chain(key[:-3] + "pem", key)
        self.near.set_alpn_protocols(["h2"]), self.far.set_alpn_protocols(["h2"])
        listener, profile = socket.create_server((c.ip, 0)), f"{c.dir}/clients/{node}.toml"
        text = open(profile).read().replace(c.api_at[node][0], "%s:%d" % listener.getsockname())  # noqa: SIM115, UP031
        open(profile, "w").write(text)  # noqa: SIM115
        threading.Thread(target=asyncio.run, args=(self.serve(listener),), daemon=True).start()

    async def serve(self, listener):
        await (await asyncio.start_server(self.relay, sock=listener, ssl=self.near)).serve_forever()

    async def relay(self, client, to_client):
        node, to_node = await asyncio.open_connection(*self.target, ssl=self.far)
        await asyncio.gather(self.copy(client, to_node, self.received), self.copy(node, to_client, bytearray()), return_exceptions=True)

    async def copy(self, source, sink, record):
        while data := await source.read(65536):
            record += data
            sink.write(data)
            await sink.drain()
        sink.close()


def scenario():
    c = Cluster({"registrar": 1, "broker": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    with open(c.root + "/bonds.csv", "w") as file:
        file.write("name,kind,issuer\n")
        file.writelines(f"BOND{it:05d},bond,registrar\n" for it in range(9000 if os.environ.get("CONTROL") else 0, 12000))
    c.cli("govern", "add-instruments", file.name)
    c.fund("bank-a", 1000, "BOND11234", "registrar")
    c.grant("bank-a", "broker", "BOND11234"), c.grant("bank-b", "broker", "BOND11234")
    c.call("broker", "registry", catch_up=True, only_named=True)
    tap = Tap(c, "broker")
    c.cli("submit", "--as", "broker", "--id", "t1", "700 BOND11234 from bank-a to bank-b")
    own = c.call("broker", "trade", party="broker", trade_id="t1")
    assert outcome(own) == "COMMITTED" and not own["update"]["legs"] and tap.received, own
    named = [it.decode() for it in re.findall(rb"bank-[ab]|BOND\d{5}", tap.received)]
    if "BOND11234" in named and len(set(named)) < 100:
        raise Broken("the broker's node hosts no stakeholder of the sealed leg, and its client sent it just these names: " + ", ".join(named))
    return "the node was not told the names of the hidden leg"


run(scenario)
