#!/usr/bin/env python3
"""docs/integrate/iso20022.md: only "messages about one `TxId`" wait for each other. The brief: one member's outage must not spread a backlog.

Trigger: a bond's registrar is down. One client of a custodian's gateway (`--all`) moves that bond between its own accounts, under the TxId 1001. Another
client, which numbers its instructions in the same way, releases its funded payment 1001. That needs nothing of the registrar, and has 60 s left. It is
never begun, and the payment expires. With CONTROL=1 the move has the TxId 2001.

Cause: `Queue` in crates/iso20022/src/requests/queue.rs has one line for each TxId, whoever's it is, and only holds and cancellations pass.
`move_between_accounts` in own_accounts.rs used to give up after 30 s, and now tries for as long as the issuer is away.
"""

import time

from connectors import CONTROL, instruction, modification
from gateway import Gateway
from harness import Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("govern", "add-party", "fund-a", "--host", "bank-a")
    profile = c.dir + "/clients/participants/bank-a.toml"
    c.cli("accounts", "open", "fund-a/client-1", "--as", "fund-a")
    c.fund("bank-a", 1000)
    c.api_at["fund-a"] = c.api_at["bank-a"]
    c.fund("fund-a", 100, "XS1", "registrar")
    gateway = Gateway(c, "bank-a", "--all", "--profile", profile)
    terms = {"reference": "1001", "instrument": "EUR", "quantity": 500, "settle_by": c.now("bank-a") + 65 * 10**6}
    c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_DELIVER", counterparty="bank-b", hold=True, **terms)
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_RECEIVE", counterparty="bank-a", **terms)

    def state() -> str:
        return c.call("bank-a", "offer", party="bank-a", reference="1001")["state"]

    assert until(lambda: state() == "STATE_PENDING", 5)
    c.kill("registrar")
    time.sleep(3)
    gateway.put(instruction("2001" if CONTROL else "1001", "fund-a", "fund-a/client-1", "DELI", 1, kind="OWNI"))
    gateway.put(modification("1001", "bank-a", hold=False))
    assert until(lambda: not list((gateway.folder / "inbox").iterdir()), 20)
    spare = (terms["settle_by"] - c.now("bank-a")) / 1e6
    assert spare > 45, spare
    time.sleep(2)
    assert not gateway.got("sese.024", party="fund-a"), gateway.got("sese.024", party="fund-a")
    assert until(lambda: state() in ("STATE_SETTLED", "STATE_EXPIRED") or time.sleep(0.5), 90), state()
    if state() != "STATE_SETTLED":
        answers = len(gateway.got("sese.031", party="bank-a"))
        raise Broken(f"the gateway took the release {spare:.0f} s before the deadline, and has sent {answers} answers to it. The funded payment has expired")
    return "the release took effect"


run(scenario)
