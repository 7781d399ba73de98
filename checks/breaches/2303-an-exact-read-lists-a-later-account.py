#!/usr/bin/env python3
"""A read of balances at an exact offset, `with_emptied`, lists accounts that were first used after that offset.

Promise (docs/integrate/api.md, Reading): "Each answer has an offset, and reflects every commit up to there and none after."
ledger.proto: `with_emptied` also lists "the accounts that have had contracts, and have none now", and "Every page is as of the
first one's offset."

What happens: the registrar reads its register at a record date, and gets one holder. Then b gets its first bonds. The same read,
at the same offset, now lists b too, as a former holder that has sold out. Later pages of one listing grow in the same way.

Cause: `balance_page` in crates/participant/src/snapshot/queries/holdings.rs walks the accounts of the present, and takes one that
had nothing at the offset for one that had been emptied by then.

CONTROL=1 leaves out `with_emptied`.
"""
from harness import *


def scenario():
    cluster = Cluster({"registrar": 1, "a": 1, "b": 1}, sequencers=4)
    cluster.up()
    cluster.fund("a", 100, "XS1", "registrar")
    offset = cluster.call("registrar", "offset")["offset"]

    def register():
        query = {"party": "registrar", "as_issuer": True, "at": {"exactly": offset}, "with_emptied": not os.environ.get("CONTROL")}
        return [(row["owner"], int(row["amount"])) for row in cluster.call("registrar", "balances", **query)["balances"]]

    before = register()
    assert before == [("a", 100)], before
    cluster.fund("b", 50, "XS1", "registrar")
    if (after := register()) != before:
        raise Broken(f"the register at offset {offset} was {before}, and after a later commit it is {after}")
    return "a later commit left the read at an exact offset as it was"


run(scenario)
