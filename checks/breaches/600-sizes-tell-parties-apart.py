#!/usr/bin/env python3
"""SECURITY.md lists what the sequencer can work out from a part's length: legs, memos and amounts. It never sees parties, instruments or ids.
A part grew by one byte for each letter of a name, so its length told apart two parties of one node, and two instruments of one issuer.
With CONTROL=1 the names are equally long."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1})
    c.up()
    short = "XS0001" if os.environ.get("CONTROL") == "1" else "X"
    for name in "XS0002", short:
        c.cli("govern", "add-instrument", name, "--kind", "bond", "--issuer", "central-bank"), c.grant("bank-a", "central-bank", name)

    def sent():
        link = http.client.HTTPConnection(c.setting("nodes/central-bank/node.toml", "health"), timeout=10)
        link.request("GET", "/metrics")
        return int(float(re.search(r"(?m)^harbourline_quota_bytes_total (\S+)", link.getresponse().read().decode())[1]))

    def size(instrument):
        """What a request counts against its quota is the length of its parts, which the sequencer sees. Other traffic can only add to it."""
        sizes = []
        for _ in range(5):
            before = sent()
            c.settle("central-bank", os.urandom(8).hex(), leg("central-bank", "bank-a", 5, instrument, kind="KIND_ISSUE", memo="m" * 1000))
            assert until(lambda: sent() > before, 10)
            sizes.append(sent() - before)
        return min(sizes)

    sizes = {name: size(name) for name in ("XS0002", short)}
    if len(set(sizes.values())) > 1:
        raise Broken("the same trade in two instruments of one issuer has the sizes %s" % sizes)
    return "the same trade has the same size in either instrument: %s" % sizes


run(scenario)
