"""Runs the clients against a cluster that somebody else runs, loads and breaks, and writes the record.

The check's own parties and instruments are added to five of its participants, so no other client's books are touched.
"""

import sys
import time
import tomllib
from pathlib import Path

import probes
from cluster import health
from governing import govern
from run import Check, open_record
from world import HOST, HOSTED, ISSUER, REPLICAS

RECOVERY_S = 180  # This check's own, for participants of any size.
OPENING_TRIES = 15  # The accounts are opened under somebody else's load, which may time an issue out or turn a call away.


class Attached:
    """Stands in for `Cluster`. The record keeps the names of world.py, and `names` says whom they stand for."""

    has_new_client = True

    def __init__(self, binary, file, folder, record, hosts):
        self.binary, self.governed, self.dir, self.record = binary, file.parent, folder, record
        self.nodes = tomllib.loads(file.read_text())["node"]
        members = list(dict.fromkeys(node["participant"] for node in self.nodes if node["role"] == "participant"))
        hosts = hosts or [*members[:4], members[-1]]
        assert len(set(hosts)) == len(HOSTED), "the check needs five participants"
        self.names, self.address, self.tokens = dict(zip(HOSTED, hosts)), {}, {}
        self.health_address = {node["name"]: node["health"] for node in self.nodes}
        (folder / "clients").mkdir()
        (folder / "clients/authority.pem").write_bytes((file.parent / "clients/authority.pem").read_bytes())
        for member, name in self.names.items():
            text = (file.parent / f"clients/participants/{name}.toml").read_text()
            profile = tomllib.loads(text)
            for number, node in enumerate(REPLICAS[member]):
                self.address[node] = profile["endpoints"][number % len(profile["endpoints"])]
                self.tokens[node] = profile["token"]
            for party in HOSTED[member]:
                (folder / f"clients/{party}.toml").write_text(text.replace("../authority.pem", "authority.pem"))

    def move_in(self):
        changes = [["add-party", party, "--host", self.names[member]] for party, member in HOST.items()]
        for (name, issuer), kind in zip(ISSUER.items(), ["cash", "bond", "fund"]):
            changes.append(["add-instrument", name, "--kind", kind, "--issuer", issuer])
        for words in changes:
            offset, error = govern(self, *words)
            assert offset, f"govern {words} failed: {error}"
        return offset

    def await_ready(self):
        began, unready = time.time(), dict.fromkeys(self.health_address)
        while unready and time.time() < began + RECOVERY_S:
            states = {node: health(self.health_address[node]) for node in unready}
            unready = {node: state for node, state in states.items() if not (state and state["ready"])}
            time.sleep(0.5)
        took = None if unready else time.time() - began
        self.record.add("recovered", episode="all faults", took=took, unready=unready)


def main(folder, binary, file, seed, seconds, hosts=""):
    folder = Path(folder)
    record = open_record(folder)
    record.add("attached")
    try:
        hosts = hosts and hosts.split(",")
        cluster = Attached(str(Path(binary).resolve()), Path(file).resolve(), folder, record, hosts)
        at_least = cluster.move_in()
        check = Check(cluster, folder, seed, ["wide"])
        for member, nodes in REPLICAS.items():
            for node, party in ((node, HOSTED[member][0]) for node in nodes):
                at = check.api.pb.ReadAt(at_least=at_least)
                reply, error = check.api.call(node, party, "GetBalances", 30, party=party, at=at)
                assert reply and not reply.balances, f"{party} cannot be read, or was used before: {error}"
        check.api.patience, check.api.calm = OPENING_TRIES, True
        check.trading.open_accounts(check.rng("opening"))
        probes.limits(check.api, check.trading, check.rng("limits"))
        probes.wrong_units(check.api, check.trading)
        check.consent.open(check.rng("consent opening"))
        check.api.patience, check.api.calm = 1, False
        clients = check.start_clients()
        print(f"Attached to {','.join(cluster.names.values())}. Faults may strike for {seconds} s.", flush=True)
        time.sleep(float(seconds))
        cluster.await_ready()
        check.stop_clients(*clients)
        check.close_books()
    finally:
        record.flush()


if __name__ == "__main__":
    main(*sys.argv[1:])
