#!/usr/bin/env python3
"""upgrade.md: "Clients and verifiers of format 4 keep working", and "A build refuses anything of a version that it does not read with
VERSION_MISMATCH ... If it is a sealed trade or a receipt, the call or `verify` fails."

After `govern upgrade`, two banks net a trade in a bond. Its issuer still has the command line of format 4, and exports the receipt. That exits
with 0, but the file lacks the path through the batch, so every verifier, the new one too, says "Its legs do not hash to its root. Do not rely
on it." Once the node has pruned the trade, no good one can be had. (The old verifier also calls the whole receipt INVALID_RECEIPT, and no
VERSION_MISMATCH.) A receipt that verifies, or a refusal, would both be right.

Cause: the receipt of a netted trade hashes in a new way and has the new field `batch`, but is still stamped with version 4
(`Version::OF_RECEIPTS` in crates/api/src/convert/receipts.rs). So the old client takes it for one that it reads, and drops the field.

CONTROL=1 funds the banks, so that the same trades settle gross."""
import harness
from harness import *

OLD = os.path.abspath(os.environ["OLD_HARBOURLINE"])


def upgraded_ledger():
    harness.BINARY = OLD
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1})
    c.up()
    c.fund("bank-a", 10, "XS1", "registrar")
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up()
    c.cli("govern", "upgrade")
    c.cli("govern", "set-netting-agent", "central-bank")
    with open(c.root + "/keys.json", "w") as file:
        file.write(c.cli("public-keys", "--as", "registrar"))
    return c


def trade(c):
    """The two banks owe each other 100 EUR that neither has. The registrar has only issued the bond of t2, and opts in to nothing."""
    if os.environ.get("CONTROL"):
        c.fund("bank-a", 100), c.fund("bank-b", 100)
    bond = leg("bank-a", "bank-b", 5, "XS1")
    for id, coordinator, legs in ("t1", "bank-a", [leg("bank-a", "bank-b", 100)]), ("t2", "bank-b", [leg("bank-b", "bank-a", 100), bond]):
        terms = {"coordinator": coordinator, "trade_id": id, "settle_by": FAR, "netting": True}
        for party in "bank-a", "bank-b":
            c.call(party, "instruct", party=party, legs=legs, **terms)
        c.call(coordinator, "coordinate", sides=["bank-a", "bank-b"], **terms)
    assert until(lambda: c.shows("registrar", "bank-b", "t2") == "COMMITTED", 40)


def verify(c, receipt):
    with open(c.root + "/t2.json", "w") as file:
        file.write(receipt)
    return c.cli("verify", c.root + "/t2.json", "--keys", c.root + "/keys.json", check=False)


def scenario():
    c = upgraded_ledger()
    trade(c)
    words = ["receipt", "t2", "--submitter", "bank-b", "--as", "registrar", "--dir", c.dir]
    assert verify(c, c.cli(*words)).startswith("Verified")
    exported = subprocess.run([OLD, *words], capture_output=True, text=True, timeout=60)
    if exported.returncode != 0:
        return "the old client is refused: " + exported.stderr.splitlines()[0]
    if not (said := verify(c, exported.stdout)).startswith("Verified"):
        raise Broken("the old client exported the receipt of a committed trade without an error, and of that file: " + said.splitlines()[0])
    return "the receipt that the old client exported verifies"


run(scenario)
