"""Governance changes the consortium while trades flow and nodes fail, and a client reads the registry everywhere."""

import json
import subprocess
import threading

from world import HOSTED, PARTIES, nodes_of

PATIENCE_S = 40
TURN = threading.Lock()  # An episode holds this to keep the governing client out.


def govern(cluster, *words, patience=1):
    """Returns the offset of the change, or None if the command failed."""
    command = [cluster.binary, "govern", *words, "--json", "--dir", cluster.governed]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S * patience)
    except subprocess.TimeoutExpired:
        return None, "cut short"
    return (json.loads(done.stdout)["offset"], None) if done.returncode == 0 else (None, done.stderr[:400])


class Governing:
    def __init__(self, api, trading):
        self.api, self.record, self.trading, self.cluster = api, api.record, trading, api.cluster

    def _change(self, rng, number):
        member = self.cluster.names[rng.choice(list(HOSTED))]
        changes = [
            ["set-timeout", f"{2000 + 100 * (number % 9)}ms"],
            ["add-party", f"added-{number}", "--host", member],
            ["add-instrument", f"added-{number}", "--kind", "bond", "--issuer", rng.choice(PARTIES)],
        ]
        if (self.cluster.governed / "nodes").is_dir():  # On separate machines, each member makes its own keys.
            changes += [["rotate-keys", name, "--overlap", "1m"] for name in (member, member, "mediator")]
        return changes[number % len(changes)]

    def govern_on(self, rng):
        """docs/governance.md: if a command is cut short, run it again."""
        number = 0
        while not self.trading.stopping.wait(rng.uniform(2, 8)):
            words, offset, after = self._change(rng, number := number + 1), None, self.api.highest
            for _ in range(20):
                with TURN:
                    offset, error = govern(self.cluster, *words)
                if offset or self.trading.stopping.wait(1):
                    break
            self.record.add("governed", words=words, after=after, offset=offset, error=error)

    def read_on(self, rng):
        while not self.trading.stopping.wait(0.3):
            party = rng.choice(PARTIES)
            node = rng.choice(nodes_of(party))
            if registry := self.api.call(node, party, "GetRegistry")[0]:
                added = [f"add-party {p.name}" for p in registry.parties if p.name.startswith("added-")]
                added += [f"add-instrument {i.name}" for i in registry.instruments if i.name.startswith("added-")]
                ours = [m for m in registry.members if m.id == 1 or m.name in self.cluster.names.values()]
                keys = {"mediator" if m.id == 1 else m.name: m.signing_key.hex()[:16] for m in ours}
                fields = {"offset": registry.offset, "edition": registry.edition, "ms": registry.decision_timeout_ms}
                self.record.add("registry", node=node, added=added, keys=keys, **fields)

    def close(self):
        govern(self.cluster, "set-timeout", "2s")
        for party in PARTIES:
            node, at = nodes_of(party)[0], self.api.pb.ReadAt(at_least=self.api.highest)
            self.api.call(node, party, "GetBalances", 30, party=party, at=at)
            if keys := self.api.call(node, party, "GetPublicKeys", 30)[0]:
                return self.record.add("eras", eras=[(era.begins_at, era.decision_timeout_ms) for era in keys.eras])
