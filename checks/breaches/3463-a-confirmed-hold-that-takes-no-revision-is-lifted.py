#!/usr/bin/env python3
"""docs/integrate/dates.md: each change "takes a revision, even a hold on what is held already, so a release that you have given up cannot follow it", and with
`if_revision` a call "fails with `ID_CONFLICT` unless the status shows this `revision`". (N48, I46)

Two payments are on hold at revision 1. Their releases stall at one replica, fail with `UNAVAILABLE` and are given up. At the twin, bank-a then holds t1 under a
new `change_id` with the outdated `if_revision` 0, and instructs its side of t2, which it had only coordinated, with `hold`. Both succeed, and the status shows the
hold. The link recovers, and both payments settle.

The cause: neither hold takes a revision. `Revising::next` (participant/src/commands/revising.rs) takes a call that is one revision behind for "a retry that has no
id", although it has an id that the log does not know. `file_controls` (core/instruction/controls.rs) keeps the revision. With CONTROL=1 plain holds follow."""

from harness import *
from uplink import Uplink

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink, ids = Uplink(c, "bank-a"), ("t1", "t2")
    c.up()
    c.fund("bank-a", 200)
    ask = lambda party, path, id, **more: c.call(party, path, -1, party=party, coordinator="bank-a", trade_id=id, **more)
    side = {"legs": [leg("bank-a", "bank-b", 100)], "settle_by": FAR}
    assert "error" not in ask("bank-a", "instruct", "t1", **side)
    for id in ids:
        assert "error" not in c.call("bank-a", "coordinate", 1, coordinator="bank-a", trade_id=id, sides=["bank-a", "bank-b"], settle_by=FAR)
        assert ask("bank-a", "amend-instruction", id, hold="HOLD_ON", change_id="first")["revision"] == 1
        assert "error" not in ask("bank-b", "instruct", id, **side)
    time.sleep(1)
    uplink.flows.clear()
    links = {id: c.connect("bank-a") for id in ids}
    for id, link in links.items():
        c.send(link, "bank-a", "amend-instruction", {"party": "bank-a", "coordinator": "bank-a", "trade_id": id, "hold": "HOLD_OFF", "if_revision": 1, "change_id": "release"})
    assert all("error" in json.load(it.getresponse()) for it in links.values())
    answers = ask("bank-a", "amend-instruction", "t1", hold="HOLD_ON", if_revision=0, change_id="second"), ask("bank-a", "instruct", "t2", hold=True, **side)
    held = [id for id, answer in zip(ids, answers) if "error" not in answer and ask("bank-a", "instruction", id)["hold"]]
    for id in ids if CONTROL else ():
        assert ask("bank-a", "amend-instruction", id, hold="HOLD_ON")["hold"]
    uplink.flows.set()
    time.sleep(8)
    if settled := [id for id in held if c.shows("bank-b", "bank-a", id) == "COMMITTED"]:
        raise Broken(f"{settled} settled after a confirmed hold, by a release that had been given up before it")
    return "the later holds stand"


run(scenario)
