#!/usr/bin/env python3
"""docs/integrate/dates.md: "No counterparty or quota can block a hold". docs/integrate/iso20022.md: a hold "passes other `TxId`s that wait
for a quota", and with `--all` one gateway serves every party.

Two of a node's parties share a gateway, and each numbers its own instructions, so both have a `TxId` 1001. fund-a sends a batch that uses
up the member's quota, and then releases its 1001. bank-b then holds its own 1001, a matched sale, half a minute before that is due. The
gateway deletes the file and does not call the node. The sale settles. A cancellation waits in the same way.

Cause: `Queue` in crates/iso20022/src/requests/queue.rs keeps its lines by `Reference` alone. So two parties' instructions count as one,
and a hold may not pass a release in its line.

With CONTROL=1 fund-a's instruction is called 2001."""

import time
from pathlib import Path

from connectors import instruction, many, modification
from gateway import Gateway, sese023
from harness import Broken, Cluster, run, until
from services import CONTROL


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    c.cli("govern", "add-party", "fund-a", "--host", "bank-b")
    c.cli("govern", "set-quota", "bank-b", "--bytes-per-s", "20000", "--burst-bytes", "4500000")
    profile = str(Path(c.dir, "clients/participants/bank-b.toml"))
    buyer, shared = Gateway(c, "bank-a"), Gateway(c, "bank-b", "--all", "--profile", profile, "--messages-per-file", "1000")
    due, funds_own = int(time.time()) + 45, "2001" if CONTROL else "1001"
    when = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(due))
    shared.put(sese023("1001", "bank-b", "bank-a", "DELI", 100, when))
    buyer.put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, when))
    on_hold = "<SttlmParams><HldInd><Ind>true</Ind></HldInd>"
    shared.put(instruction(funds_own, "fund-a", "bank-a", "DELI", 7).replace("<SttlmParams>", on_hold))

    def sale() -> dict:
        return c.call("bank-b", "offer", party="bank-b", reference="1001")

    assert until(lambda: sale().get("state") == "STATE_PENDING", 10)
    shared.put(many([instruction(f"batch-{n}", "fund-a", "registrar", "DELI", 1 + n) for n in range(6000)]))
    shared.put(modification(funds_own, "fund-a", hold=False))
    shared.put(modification("1001", "bank-b", hold=True))
    assert until(lambda: not list((shared.folder / "inbox").iterdir()), 20), shared.log()
    spare = due - time.time()
    assert spare > 20, "too slow"
    if not until(lambda: sale()["hold"], spare):
        assert until(lambda: sale()["state"] == "STATE_SETTLED" or time.sleep(0.5), 45), sale()
        raise Broken(f"the gateway took the hold {spare:.0f} s before the sale was due, and has not carried it out. The sale has settled")
    return "the hold took effect"


run(scenario)
